// Plots latency samples as SVG.

const [WIDTH, HEIGHT, LEFT, RIGHT, TOP, BOTTOM] = [600, 176, 62, 562, 10, 146];
const MIN_SPAN_MILLIS = 60_000;
const LATENCY_TICKS = [0.1, 1, 10, 100, 1000, 10_000];
const TICK_FRACTIONS = [0, 0.25, 0.5, 0.75, 1];

function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => shape.setAttribute(name, value));
  shape.append(...children);
  return shape;
}

const formatMillis = (millis) => (millis < 1000 ? `${millis} ms` : `${millis / 1000} s`);

/**
 * `samples` are in time order, and one without requests leaves a gap in the lines. The latency axis
 * is logarithmic, so that one slow interval does not flatten the others.
 */
export function createLatencyChart(samples) {
  const endMillis = samples.length > 0 ? Date.parse(samples.at(-1).time) : Date.now();
  const spanMillis = Math.max(MIN_SPAN_MILLIS, endMillis - Date.parse(samples[0]?.time) || 0);
  const maxMillis = Math.max(10, ...samples.map((sample) => sample.p99_millis));
  const ticks = LATENCY_TICKS.filter((tick) => tick < 10 * maxMillis);
  const getX = (millis) => RIGHT - ((endMillis - millis) / spanMillis) * (RIGHT - LEFT);
  const getY = (millis) =>
    BOTTOM - (Math.log10(Math.max(1, millis / ticks[0])) / (ticks.length - 1)) * (BOTTOM - TOP);

  const latencyAxis = ticks.flatMap((tick) => [
    createShape("line", { x1: LEFT, x2: RIGHT, y1: getY(tick), y2: getY(tick) }),
    createShape(
      "text",
      { x: LEFT - 8, y: getY(tick) + 4, "text-anchor": "end" },
      formatMillis(tick),
    ),
  ]);
  const timeAxis = TICK_FRACTIONS.map((fraction) => {
    const time = new Date(endMillis - fraction * spanMillis);
    const position = { x: getX(time), y: HEIGHT - 10, "text-anchor": "middle" };
    return createShape("text", position, time.toISOString().slice(11, 19));
  });

  function createLine(field, className) {
    const steps = samples.map((sample, index) => {
      const point = `${getX(Date.parse(sample.time))} ${getY(sample[field])}`;
      const start = samples[index - 1]?.request_count > 0 ? "" : `M${point}`;
      return sample.request_count > 0 ? `${start}L${point}` : "";
    });
    return createShape("path", { class: className, d: steps.join("") });
  }

  const center = { x: (LEFT + RIGHT) / 2, y: 48, "text-anchor": "middle" };
  const plot = samples.some((sample) => sample.request_count > 0)
    ? [createLine("p99_millis", "warning"), createLine("p50_millis", "accent")]
    : [createShape("text", center, "No requests through this gateway")];
  const attributes = { class: "chart", viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img" };
  return createShape(
    "svg",
    { ...attributes, "aria-label": "p50 and p99 latency" },
    ...latencyAxis,
    ...timeAxis,
    ...plot,
  );
}
