#pragma once

namespace ff {

// From now on the first SIGINT, SIGTERM or SIGHUP only makes throw_if_interrupted throw, so that a
// run unwinds and stops its cluster. The same signal again ends the process.
void catch_interrupts();
void throw_if_interrupted();

}  // namespace ff
