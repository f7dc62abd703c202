#include "daemon/machine_ids.h"

#include <fstream>

#include "admin/crypto.h"

namespace ff {
namespace {

std::string first_word_of(const char* path) {
  std::string word;
  std::ifstream(path) >> word;
  return word;
}

}  // namespace

std::string read_boot() { return first_word_of("/proc/sys/kernel/random/boot_id"); }

std::string read_machine_id() { return first_word_of("/etc/machine-id"); }

std::uint64_t read_machine() {
  return hash_number(read_machine_id() + ' ' + first_word_of("/proc/sys/kernel/hostname"));
}

}  // namespace ff
