// Whose file a server may delete or replace.
#include "server_daemon/saved_file.h"

#include <gmock/gmock.h>

#include <fstream>
#include <numeric>
#include <sstream>
#include <thread>

#include "base/files.h"
#include "base/scratch_directory.h"
#include "saved_data/no_network.h"
#include "server/disk/archive.h"
#include "server_daemon/trailers.h"

namespace ff {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;

// One process of server 1. The sample is that server's, from incarnation 77, which 78 followed
// without joining.
struct Start {
  Start(const fs::path& directory, std::uint64_t its_incarnation)
      : incarnation(its_incarnation),
        file(directory, {.id = 1, .entry = {.incarnation = incarnation, .capacity_blocks = 100}}),
        server(file.load(network)) {}

  void join(bool came_empty = false) {
    ClusterMap map = *server->map();
    ++map.epoch;
    map.servers[1].incarnation = incarnation;
    map.servers[1].came_empty = came_empty;
    server->on_message(1, Lane::kDemand, MapUpdate{std::make_shared<ClusterMap>(map)}, 0);
    file.settle(server->has_resumed());
  }
  fs::path save() { return file.save(*server); }
  [[nodiscard]] std::vector<std::uint64_t> crashed() const {
    return server->archive().report(0).crashed;
  }

  NoNetwork network;
  std::uint64_t incarnation;
  SavedFile file;
  std::unique_ptr<Server> server;
};

class SavedFiles : public testing::Test {
 protected:
  SavedFiles() { put_sample(); }
  void put_sample() { fs::copy_file(FIXTURES "/format-2.data", file_); }
  static bool is_sample(const fs::path& file) {
    return fs::exists(file) && fs::file_size(file) == fs::file_size(FIXTURES "/format-2.data");
  }

  [[nodiscard]] std::vector<std::uint64_t> named_by_a_copy() const {
    const ScratchDirectory other;
    std::ifstream save(file_, std::ios::binary);
    return Start(other.path(), 2000).file.origin_of(save).unjoined;
  }
  static std::string text_of(const fs::path& file) {
    std::ifstream in(file, std::ios::binary);
    return {std::istreambuf_iterator(in), {}};
  }

  ScratchDirectory scratch_;
  const fs::path directory_ = scratch_.path();
  const fs::path file_ = directory_ / "server-1.data";
};

TEST_F(SavedFiles, AServerWhoseSaveNeverEndedCountsAsCrashed) {
  Start first(directory_, 88);
  first.join();
  first.file.note_joining(first.server->map());
  const auto crashed = [&] {
    const std::string note = text_of(directory_ / "server-1.owner");
    const Start next(directory_, 89);
    write_private_file(directory_ / "server-1.owner", note);
    return next.crashed();
  };
  fs::create_directory(directory_ / "server-1.data.partial");
  EXPECT_THROW(first.save(), Error);
  EXPECT_THAT(crashed(), ElementsAre(88));
  fs::remove(directory_ / "server-1.data.partial");
  first.save();
  EXPECT_THAT(crashed(), testing::IsEmpty());
}

TEST_F(SavedFiles, ANoteWithAnyBitFlippedCountsAsMissing) {
  Start first(directory_, 88);
  first.join();
  first.file.note_joining(first.server->map());
  const fs::path file = directory_ / "server-1.owner";
  const std::string note = text_of(file);
  EXPECT_THAT(Start(directory_, 89).crashed(), ElementsAre(88));
  for (std::size_t bit = 0; bit < 8 * note.size(); ++bit) {
    std::string damaged = note;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ (1 << bit % 8));
    std::ofstream(file, std::ios::binary) << damaged;
    EXPECT_THAT(Start(directory_, 89).crashed(), testing::IsEmpty()) << bit;
  }
}

TEST_F(SavedFiles, ACopyOfARunningServersFolderShowsNoCrash) {
  Start first(directory_, 88);
  first.join();
  first.file.note_joining(first.server->map());
  std::this_thread::sleep_for(std::chrono::milliseconds(50));  // Times of birth move in ticks.
  const ScratchDirectory copy;
  fs::copy(directory_, copy.path());
  for (const std::uint64_t incarnation : {89, 90})
    EXPECT_THAT(Start(copy.path(), incarnation).crashed(), testing::IsEmpty());
  EXPECT_THAT(Start(directory_, 91).crashed(), ElementsAre(88));
}

TEST_F(SavedFiles, AStopBeforeJoiningWritesNoSecondCopyAndIsRemembered) {
  fs::create_hard_link(file_, directory_ / "same");
  for (const std::uint64_t incarnation : {88, 89}) Start(directory_, incarnation).save();
  EXPECT_TRUE(fs::equivalent(file_, directory_ / "same"));
  // One that dies may have joined and taken writes, so it must not pass for holding this data.
  std::ignore = Start(directory_, 80);
  EXPECT_EQ(Start(directory_, 81).server->unjoined_incarnations(),
            (std::vector<std::uint64_t>{78, 88, 89, 81}));
}

TEST_F(SavedFiles, TheSaveSaysSoInAnotherFolder) {
  Start(directory_, 88).save();
  EXPECT_THAT(named_by_a_copy(), ElementsAre(78, 88));
}

TEST_F(SavedFiles, ACopiedSaveNamesAThousandStopsBeforeJoining) {
  std::vector<std::uint64_t> all(1000);
  std::iota(all.begin(), all.end(), 78);
  ASSERT_TRUE(Trailers::append(file_, 77, std::span(all).subspan(1)));
  EXPECT_EQ(named_by_a_copy(), all);
}

TEST_F(SavedFiles, AStopThatWasCutShortHidesNoOther) {
  Start(directory_, 88).save();
  Start(directory_, 89).save();
  fs::resize_file(file_, fs::file_size(file_) - 31);
  Start(directory_, 90).save();
  EXPECT_THAT(named_by_a_copy(), ElementsAre(78, 88, 90));
}

TEST_F(SavedFiles, NoDamagedByteHidesAStopOrABlock) {
  {
    Start resumed(directory_, 80);
    resumed.join();
    resumed.save();
  }
  const std::size_t size = fs::file_size(file_);
  Start(directory_, 88).save();
  const std::string whole = text_of(file_);
  // The first layout is found again behind the trailers.
  for (std::size_t at = 0; at < whole.size(); at = at == 64 ? size : at + 1) {
    std::string changed = whole;
    changed[at] ^= 2;
    std::istringstream save(changed);
    ASSERT_THAT(read_origin(save, 1).unjoined, ElementsAre(88)) << at;
  }
}

TEST_F(SavedFiles, WhatIsSaidOfOtherDataDoesNotCount) {
  ASSERT_TRUE(Trailers::append(file_, 76, std::array<std::uint64_t, 1>{88}));
  EXPECT_THAT(named_by_a_copy(), ElementsAre(78));
}

// The release with format 3 wrote these, when 88 and 89 stopped before joining with the sample, and
// when 91 later did so with other data. Never regenerate them.
TEST_F(SavedFiles, ANoteOfFormatThreeStillTellsWhoHeldItsSave) {
  for (const char* note : {FIXTURES "/format-3.owner", FIXTURES "/format-3-later.owner"}) {
    fs::remove(file_);
    put_sample();
    fs::copy_file(note, directory_ / "server-1.owner", fs::copy_options::overwrite_existing);
    std::ignore = Start(directory_, 92);
    std::ifstream save(file_, std::ios::binary);
    Start start(directory_, 93);
    EXPECT_THAT(start.file.origin_of(save).unjoined, ElementsAre(78, 88, 89));
    EXPECT_EQ(start.save(), file_);
    EXPECT_THAT(named_by_a_copy(), ElementsAre(78, 88, 89, 93));
  }
}

TEST_F(SavedFiles, OnlyDataThatWasTakenOverIsDeleted) {
  Start(directory_, 78).join();
  EXPECT_FALSE(fs::exists(file_) || fs::exists(directory_ / "server-1.data.unused"));
  put_sample();
  Start(directory_, 79).join(/*came_empty=*/true);
  EXPECT_FALSE(fs::exists(file_));
  EXPECT_TRUE(is_sample(directory_ / "server-1.data.unused"));
}

TEST_F(SavedFiles, AServerWhoseFolderWentToAnotherSavesBesideIt) {
  Start stray(directory_, 78);
  stray.join();
  fs::remove_all(directory_);
  fs::create_directory(directory_);
  put_sample();
  EXPECT_EQ(stray.save(), directory_ / "server-1.data.stray");
  Start owner(directory_, 79);
  owner.join();
  EXPECT_EQ(stray.save(), directory_ / "server-1.data.stray-2");
  owner.save();
  EXPECT_EQ(stray.save(), directory_ / "server-1.data.stray-3");
  EXPECT_EQ(Start(directory_, 80).server->saved_incarnation(), 79);
}

TEST_F(SavedFiles, AFileThatAppearsUnderARunningServerIsSetAside) {
  Start start(directory_, 78);
  start.join();
  put_sample();
  EXPECT_EQ(start.save(), file_);
  EXPECT_TRUE(is_sample(directory_ / "server-1.data.unused"));
}

TEST_F(SavedFiles, AnEmptiedFolderIsSavedToEvenBeforeJoining) {
  Start start(directory_, 78);
  fs::remove_all(directory_);
  EXPECT_THROW(start.save(), Error);
  fs::create_directory(directory_);
  start.save();
  EXPECT_EQ(Start(directory_, 79).server->store().size(), 2);
}

}  // namespace
}  // namespace ff
