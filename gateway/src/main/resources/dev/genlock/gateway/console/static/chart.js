// Plots latency samples as SVG.

const [WIDTH, HEIGHT, LEFT, RIGHT, TOP, BOTTOM] = [600, 170, 62, 572, 10, 144];
const MIN_SPAN_MILLIS = 60_000;
const TICK_FRACTIONS = [0, 0.25, 0.5, 0.75, 1];

function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => shape.setAttribute(name, value));
  shape.append(...children);
  return shape;
}

/** Returns an axis maximum whose quarters are round numbers. */
function computeAxisMaximum(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return [1, 2, 4, 8, 10].map((factor) => factor * magnitude).find((limit) => limit >= value);
}

/** `samples` are in time order. One without requests leaves a gap in the lines. */
export function createLatencyChart(samples) {
  const endMillis = samples.length > 0 ? Date.parse(samples.at(-1).time) : Date.now();
  const spanMillis = Math.max(MIN_SPAN_MILLIS, endMillis - Date.parse(samples[0]?.time) || 0);
  const maximum = computeAxisMaximum(Math.max(1, ...samples.map((sample) => sample.p99_millis)));
  const getX = (millis) => RIGHT - ((endMillis - millis) / spanMillis) * (RIGHT - LEFT);
  const getY = (value) => BOTTOM - (value / maximum) * (BOTTOM - TOP);

  const axes = TICK_FRACTIONS.flatMap((fraction) => {
    const y = getY(fraction * maximum);
    const time = new Date(endMillis - fraction * spanMillis);
    const timeLabel = time.toISOString().slice(11, 19);
    return [
      createShape("line", { x1: LEFT, x2: RIGHT, y1: y, y2: y }),
      createShape("text", { x: LEFT - 8, y: y + 4, "text-anchor": "end" }, `${fraction * maximum} ms`),
      createShape("text", { x: getX(time), y: HEIGHT - 8, "text-anchor": "middle" }, timeLabel),
    ];
  });

  function createLine(field, className) {
    const steps = samples.map((sample, index) => {
      const point = `${getX(Date.parse(sample.time))} ${getY(sample[field])}`;
      const start = samples[index - 1]?.request_count > 0 ? "" : `M${point}`;
      return sample.request_count > 0 ? `${start}L${point}` : "";
    });
    return createShape("path", { class: className, d: steps.join("") });
  }

  const center = { x: (LEFT + RIGHT) / 2, y: 65, "text-anchor": "middle" };
  const plot = samples.some((sample) => sample.request_count > 0)
    ? [createLine("p99_millis", "warning"), createLine("p50_millis", "accent")]
    : [createShape("text", center, "No requests through this gateway")];
  const attributes = { class: "chart", viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img" };
  return createShape("svg", { ...attributes, "aria-label": "p50 and p99 latency" }, ...axes, ...plot);
}
