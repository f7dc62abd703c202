#include "base/scratch_directory.h"
#include "fails.h"
#include "saved_data/no_network.h"
#include "server_daemon/saved_data.h"

namespace ff {
namespace {

// The sample is server 1's, and has two blocks.
TEST(SavedOverCapacity, IsRefusedWithTheCauseAndOpensWithMore) {
  const ScratchDirectory scratch;
  const std::filesystem::path file = std::filesystem::path(scratch.path()) / "server-1.data";
  std::filesystem::copy_file(FIXTURES "/format-1.data", file);
  NoNetwork network;
  const auto load = [&](std::uint64_t capacity) {
    return load_server({.id = 1, .entry = {.incarnation = 78, .capacity_blocks = capacity}},
                       network, file);
  };
  EXPECT_THAT([&] { load(1); }, Fails(FF_FULL, "capacity"));
  EXPECT_EQ(load(2)->store().size(), 2);
}

}  // namespace
}  // namespace ff
