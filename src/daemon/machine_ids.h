// What tells this machine from others, and its present start from earlier ones.
#pragma once

#include <cstdint>
#include <string>

namespace ff {

// The kernel's id for this start of the machine. Empty if it can't be read.
std::string read_boot();
// The system's own, which outlasts a reboot. Empty if it has none.
std::string read_machine_id();
// A hash of that and of the host's name, since machines that come from one image may share either.
std::uint64_t read_machine();

}  // namespace ff
