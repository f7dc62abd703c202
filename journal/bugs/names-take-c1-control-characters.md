# Names took C1 control characters

**Found by.** Independent testing of the controllers.

**How it showed.** Tenants' and regions' names took U+0085 and U+009B, and `region list` printed them raw.

**Cause.** Only single bytes were checked, and these take two in UTF-8.

**Fix.** New names are refused. Names that are stored already still open, so the rule is not in the check for look-ups, and tables print them escaped.
`--json` gives them as they are.

**Test.** `NewNamesTakeNoC1ControlsAndStoredOnesStillWork`, in tests/controller/catalog_test.cpp. It fails in a build with the fix's lines taken out.

**Cost.** Nothing.
