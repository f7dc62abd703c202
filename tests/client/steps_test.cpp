#include "fairfetch/steps.h"

#include <cmath>
#include <thread>

#include "cluster_fixture.h"
#include "fairfetch/rows.hpp"
#include "fairfetch/snapshots.h"

namespace ff {
namespace {

using Floats = std::vector<float>;

class StepsTest : public ClusterTest {
 protected:
  static constexpr std::size_t kRowBytes = 2 * sizeof(float);
  static constexpr std::uint64_t kRows = 50'000;

  fairfetch::Region make_table(const std::string& name) {
    return job.create(name, {.size_bytes = kRows * kRowBytes});
  }
  // The job closes the state.
  ff_step adagrad_on(const fairfetch::Region& table) {
    ff_step step{
        .rows = {table.get(), 0, kRowBytes, ids.data(), nullptr, ids.size(), gradient.data()},
        .element = FF_FLOAT32,
        .rule = FF_ADAGRAD,
        .learning_rate = 5};
    fairfetch::check(ff_open_state(&step, &state));
    step.state = state.region;
    return step;
  }
  Floats read(ff_rows rows) {
    Floats found(gradient.size());
    rows.ids = ids.data();
    rows.count = ids.size();
    rows.data = found.data();
    fairfetch::read_rows({&rows, 1});
    return found;
  }
  // The job closes the copies.
  ff_status snapshot(const std::vector<ff_region*>& sources) {
    const std::array names{"copy", "second copy"};
    const ff_snapshot_options options{.writable = 1};
    return ff_snapshot(sources.data(), names.data(), sources.size(), &options, copies.data());
  }
  Floats read_state_of_copy(ff_step step) {
    step.rows.region = copies[0];
    ff_rows copied{};
    fairfetch::check(ff_open_state(&step, &copied));
    return read(copied);
  }

  std::array<ff_region*, 2> copies{};
  fairfetch::Job job = attach(0, {.timeout_ms = 60'000});
  std::vector<std::uint64_t> ids{kRows - 1, 0};
  Floats gradient{4, -4, 4, 4};
  ff_rows state{};
};

TEST_F(StepsTest, AStepBuildsOnTheStateThatWasSet) {
  const fairfetch::Region table = make_table("table");
  const ff_step step = adagrad_on(table);
  ff_step setting = step;
  Floats sums{9, 9, 0, 9};
  setting.rows.data = sums.data();
  ASSERT_EQ(ff_set_states(&setting, 1), FF_OK);
  EXPECT_EQ(read(step.rows), Floats(4));
  ASSERT_EQ(ff_step_rows(&step, 1), FF_OK);
  EXPECT_EQ(read(step.rows), (Floats{-4, 4, -5, -4}));
  EXPECT_EQ(read(state), (Floats{25, 25, 16, 25}));
}

TEST_F(StepsTest, TheStateGrowsWithItsTable) {
  const fairfetch::Region table = make_table("table");
  const ff_step step = adagrad_on(table);
  ASSERT_EQ(ff_step_rows(&step, 1), FF_OK);
  ASSERT_EQ(ff_grow(table.get(), 9 * kRows * kRowBytes), FF_OK);
  ids[1] = 9 * kRows - 1;
  ASSERT_EQ(ff_step_rows(&step, 1), FF_OK);
  EXPECT_EQ(read(state), (Floats{32, 32, 16, 16}));
}

TEST_F(StepsTest, NothingIsWrittenIfAnothersGrowthHasMadeRowsSpanBlocks) {
  constexpr std::size_t kColumns = 100;
  constexpr std::size_t kWideBytes = kColumns * sizeof(float);
  const fairfetch::Region table = job.create("table", {.size_bytes = 10 * kWideBytes});
  fairfetch::Job other = attach(0, {.timeout_ms = 60'000});
  const fairfetch::Region early = other.open("table");
  ASSERT_EQ(ff_grow(table.get(), 40 * kWideBytes), FF_OK);
  ids = {10, 25};
  gradient.assign(3 * kColumns, 1);
  const ff_step step{.rows = {early.get(), 0, kWideBytes, ids.data(), nullptr, 2, gradient.data()},
                     .element = FF_FLOAT32,
                     .rule = FF_SGD,
                     .learning_rate = 1};
  EXPECT_EQ(ff_step_rows(&step, 1), FF_INVALID);
  ids = {10, 11, 25};
  EXPECT_EQ(read({table.get(), 0, kWideBytes}), Floats(3 * kColumns));
}

TEST_F(StepsTest, NothingIsWrittenIfAnyPartIsWrong) {
  const fairfetch::Region table = make_table("table");
  const fairfetch::Region other = make_table("other");
  const std::array<std::uint64_t, 2> repeated{7, 7};
  const std::array<std::uint64_t, 2> outside{7, kRows};
  Floats infinite{1, 1, 1, INFINITY};
  const ff_step good = adagrad_on(table);
  const auto status_if = [&](const auto& spoil) {
    std::array steps{good, good};
    spoil(steps[1]);
    return ff_step_rows(steps.data(), steps.size());
  };
  EXPECT_EQ(status_if([&](ff_step& step) { step.rows.ids = repeated.data(); }), FF_INVALID);
  EXPECT_EQ(status_if([&](ff_step& step) { step.rows.ids = outside.data(); }), FF_OUT_OF_RANGE);
  EXPECT_EQ(status_if([&](ff_step& step) { step.rows.data = infinite.data(); }), FF_INVALID);
  EXPECT_EQ(status_if([&](ff_step& step) { step.rows.region = other.get(); }), FF_INVALID);
  EXPECT_EQ(status_if([](ff_step& step) { step.rows.first_byte = 4; }), FF_INVALID);
  EXPECT_EQ(status_if([](ff_step& step) { step.rows.row_bytes = 0; }), FF_INVALID);
  EXPECT_EQ(status_if([](ff_step& step) { step.state = nullptr; }), FF_INVALID);
  EXPECT_EQ(status_if([](ff_step& step) { step.rule = FF_ROW_WISE_ADAGRAD; }), FF_INVALID);
  EXPECT_EQ(status_if([](ff_step& step) { step.rule = FF_ADAM + 1; }), FF_INVALID);
  EXPECT_EQ(status_if([](ff_step& step) { step.element = FF_INT32; }), FF_INVALID);
  EXPECT_EQ(status_if([](ff_step& step) { step.learning_rate = NAN; }), FF_INVALID);
  EXPECT_EQ(read(good.rows), Floats(4));
  EXPECT_EQ(read(state), Floats(4));
}

TEST_F(StepsTest, ASnapshotOfAPrivateTableHasItsStateOrIsRefused) {
  const auto table = job.create("table", {kRows * kRowBytes, FF_REGION_PRIVATE});
  const ff_step step = adagrad_on(table);
  ASSERT_EQ(ff_step_rows(&step, 1), FF_OK);

  ff_job* member = nullptr;
  ff_region* theirs = nullptr;
  ASSERT_EQ(ff_join(ff_job_token(job.get()), nullptr, &member), FF_OK);
  EXPECT_EQ(ff_reopen(member, ff_region_id(table.get()), "table", &theirs), FF_OK);
  EXPECT_EQ(snapshot({theirs}), FF_INVALID);
  ff_detach(member);

  ASSERT_EQ(snapshot({table.get()}), FF_OK);
  EXPECT_EQ(read_state_of_copy(step), Floats(4, 16));
  ASSERT_EQ(ff_delete(job.get(), "copy"), FF_OK);
  adagrad_on(table);
  EXPECT_EQ(snapshot({table.get()}), FF_INVALID);
}

TEST_F(StepsTest, AStateThatASnapshotNamesTooHasOneMoment) {
  ids.clear();
  for (std::uint64_t row = 0; row < 40 * kRows; row += 500) ids.push_back(row);
  gradient.assign(2 * ids.size(), 1);
  const auto table = job.create("table", {.size_bytes = 40 * kRows * kRowBytes});
  const ff_step step = adagrad_on(table);
  EXPECT_EQ(snapshot({step.state}), FF_INVALID);
  ff_status stepped = FF_OK;
  std::jthread trainer([&](const std::stop_token& stop) {
    while (!stop.stop_requested() && stepped == FF_OK) stepped = ff_step_rows(&step, 1);
  });
  for (int round = 0; round < 5; ++round) {
    ASSERT_EQ(snapshot({table.get(), step.state}), FF_OK) << ff_last_error();
    const Floats sums = read_state_of_copy(step);
    EXPECT_EQ(std::ranges::min(sums), std::ranges::max(sums));
    EXPECT_TRUE(read({copies[1], state.first_byte, state.row_bytes}) == sums);
    for (const char* name : {"copy", "second copy"}) ASSERT_EQ(ff_delete(job.get(), name), FF_OK);
  }
  trainer = {};
  EXPECT_EQ(stepped, FF_OK);
}

}  // namespace
}  // namespace ff
