// What FAIRFETCH_TRACE leaves behind.
#include <fcntl.h>

#include <filesystem>
#include <fstream>

#include "client/child.h"
#include "client/cluster_fixture.h"

namespace ff {
namespace {

using testing::ElementsAre;

class TraceTest : public ClusterTest {
 protected:
  TraceTest() { setenv("FAIRFETCH_TRACE", path.c_str(), 1); }
  ~TraceTest() override { unsetenv("FAIRFETCH_TRACE"); }

  // The second field of each line after the header.
  static std::vector<std::string> regions_in(const std::string& file) {
    std::ifstream lines(file);
    std::vector<std::string> regions;
    std::string line;
    for (std::getline(lines, line); std::getline(lines, line);) {
      regions.push_back(line.substr(3, line.rfind('"') - 3));
    }
    return regions;
  }
  // This process's, on traces.
  std::vector<int> descriptors() {
    std::vector<int> found;
    for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
      if (read_symlink(entry).string().starts_with(path)) {
        found.push_back(std::stoi(entry.path().filename()));
      }
    }
    return found;
  }

  std::string path = canonical(cluster.directory()) / "trace.csv";
};

TIMED_TEST_F(TraceTest, IsWholeHoweverTheProcessEnds) {
  EXPECT_TRUE(Child([&] {
                const auto region = create(attach(0), "data", 8);
                for (int count = 0; count < 200; ++count) read(region, 1);
                _exit(0);
              }).passes());
  EXPECT_EQ(regions_in(path).size(), 200);
}

// `fairfetch run` closes those that it would hand on.
TIMED_TEST_F(TraceTest, IsNotHandedToOtherPrograms) {
  const auto job = attach(0);
  EXPECT_FALSE(descriptors().empty());
  for (const int descriptor : descriptors()) EXPECT_EQ(fcntl(descriptor, F_GETFD), FD_CLOEXEC);
  EXPECT_TRUE(Child([&] { EXPECT_THAT(descriptors(), testing::IsEmpty()); }).passes());
}

TEST_F(TraceTest, GivesEachRegionANameOfItsOwn) {
  const auto job = attach(0);
  std::vector<fairfetch::Region> regions;
  for (const char* name : {"", "a", "a", "a#2"}) {
    regions.push_back(create(job, name, 1, FF_REGION_PRIVATE));
  }
  regions.push_back(job.reopen(regions[1].id(), "other"));
  for (const auto& region : regions) read(region, 0);
  const auto last = create(job, "b", 1, FF_REGION_PRIVATE);
  read(job.reopen(last.id(), " two\nlines"), 0);
  EXPECT_THAT(regions_in(path), ElementsAre("unnamed", "a", "a#2", "a#2#2", "a", "two lines"));
}

TIMED_TEST_F(TraceTest, JobsThatHaveGoneKeepTheirNamesWithOneDescriptor) {
  for (const char* name : {"a", "b", "c"}) read(create(attach(0), name, 1), 0);
  EXPECT_EQ(descriptors().size(), 1);
  EXPECT_TRUE(Child([&] { read(create(attach(0), "d", 1), 0); }).passes());
  EXPECT_THAT(regions_in(path), ElementsAre("a"));
  EXPECT_THAT(regions_in(path + ".3"), ElementsAre("c"));
  EXPECT_THAT(regions_in(path + ".4"), ElementsAre("d"));
}

}  // namespace
}  // namespace ff
