# Small faults of the console

**Found by** an independent test of the console.

**How it showed.** A healthy watermark was under "Problems", a view that two aliases read was listed twice, and a token with `…` hid the sign-in form.

**Cause.** One table held all notes, the status listed each binding, and the browser refuses such a header before any request.

**Fix.** The coverage has its own table, the status lists each generation once, and such a token counts as refused.

**Test.** In that order, `ConsoleEndToEndTest.aggregateShowsItsWindowAndFromWhenItsSourceIsComplete`, `RouteFeaturesTest.routesNameTheirFeatures` and `ConsoleEndToEndTest.abbreviatedTokenKeepsTheSignInForm`.

**Cost.** None.
