#include "runtime/directory/roll.h"

#include <gtest/gtest.h>

#include "base/scratch_directory.h"

namespace ff {
namespace {

TEST(Roll, AProcessThatHasSignedAnotherFileHasNotEnded) {
  const ScratchDirectory host;
  std::optional first = Roll(host.path(), 0).sign(1, getpid(), 0);
  first->own(7);
  const Owner owner = first->owner();
  std::filesystem::rename(host.path() / "agent-0.roll-1", host.path() / "agent-0.roll-1.old");

  Roll roll(host.path(), 0);
  std::optional second = roll.sign(1, getpid(), 0);
  second->own(7);
  first.reset();
  EXPECT_FALSE(roll.has_ended(owner, 7));
  second.reset();
  EXPECT_TRUE(roll.has_ended(owner, 7));
}

}  // namespace
}  // namespace ff
