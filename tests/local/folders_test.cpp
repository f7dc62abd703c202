#include "files/folders.h"

#include <gtest/gtest.h>

namespace ff {
namespace {

TEST(Folders, ARegionWhoseNameNoFileCanHaveGetsAFreeOne) {
  const std::vector<Entry> all{{"."}, {".."}, {".._"}, {"..__/part"}, {"..___x"}};
  EXPECT_EQ(as_file_name(".", all), "._");
  EXPECT_EQ(as_file_name("..", all), "..___");
  EXPECT_EQ(as_file_name(".._", all), ".._");
}

}  // namespace
}  // namespace ff
