#include "agent_daemon/holds_file.h"

#include <gmock/gmock.h>

#include <fstream>

#include "agent_daemon/term_record.h"
#include "base/scratch_directory.h"

namespace ff {
namespace {

using testing::Optional;
using testing::SizeIs;

TEST(HoldsFile, HasAllThatWasFlushedOrCountsAsMissing) {
  const ScratchDirectory folder;
  {
    HoldsFile file(folder.path(), 0, 7);
    for (RegionId region = 1; region <= 100; ++region) {
      file.remove(file.add({1, region}));
      file.add({1, region});
      file.flush();
      const auto found = HoldsFile::read(folder.path(), 0, 7);
      EXPECT_TRUE(!found || found->size() == region);
    }
  }
  EXPECT_THAT(HoldsFile::read(folder.path(), 0, 7), Optional(SizeIs(100)));
}

TEST(HoldsFile, OneThatWasLeftBehindIsNotBelievedAndIsBegunAgain) {
  const ScratchDirectory folder;
  HoldsFile(folder.path(), 0, 7).add({1, 1});
  ASSERT_TRUE(TermRecord::raise_flag(folder.path(), "0.behind"));
  EXPECT_FALSE(HoldsFile::read(folder.path(), 0, 7));
  EXPECT_THAT(HoldsFile(folder.path(), 0, 7).take_inherited(), SizeIs(0));
  EXPECT_THAT(HoldsFile::read(folder.path(), 0, 7), Optional(SizeIs(0)));
}

TEST(HoldsFile, AFileWithAFlippedBitIsNotBelievedAndIsBegunAgain) {
  const ScratchDirectory folder;
  const std::filesystem::path path = folder.path() / "agent-0.holds";
  HoldsFile(folder.path(), 0, 7).add({1, 1});
  for (auto offset = static_cast<std::streamoff>(file_size(path)); offset-- > 0;) {
    std::fstream file(path);
    const int byte = file.seekg(offset).get();
    file.seekp(offset).put(static_cast<char>(byte ^ 1)).flush();
    EXPECT_FALSE(HoldsFile::read(folder.path(), 0, 7)) << offset;
    HoldsFile(folder.path(), 0, 7).add({1, 1});
    EXPECT_THAT(HoldsFile::read(folder.path(), 0, 7), Optional(SizeIs(1)));
  }
}

}  // namespace
}  // namespace ff
