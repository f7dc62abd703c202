#include "controller_daemon/records.h"

#include <gtest/gtest.h>

namespace ff {
namespace {

TEST(Records, OneThatMovesIntoAPageWhileTheyAreLoadedCountsOnce) {
  const std::string large(1000, 'x');
  const Edit shrinking{{"region/1", "small"}};
  Records stored;
  stored.apply({{"region/1", large}});
  Records loaded;
  loaded.load("region/1", large);
  loaded.load("regions/0", stored.lay_out(shrinking).at("regions/0").value());
  stored.apply(shrinking);
  loaded.apply(shrinking);
  EXPECT_EQ(loaded.digest(), stored.digest());
}

}  // namespace
}  // namespace ff
