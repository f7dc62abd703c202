#include "server_daemon/saved_data.h"

#include <gtest/gtest.h>

#include <cstring>
#include <fstream>
#include <sstream>

#include "base/checksum.h"
#include "saved_data/no_network.h"

namespace ff {
namespace {

namespace fs = std::filesystem;

constexpr ServerId kId = 1;
constexpr std::uint64_t kIncarnation = 77;

std::vector<std::byte> content(std::uint32_t block) {
  return {kBlockBytes, static_cast<std::byte>('a' + block)};
}

std::string text_of(const fs::path& file) {
  std::ostringstream text;
  text << std::ifstream(file, std::ios::binary).rdbuf();
  return text.str();
}

constexpr WriteId kWrite{11, 10, 2};

class SavedData : public testing::Test {
 protected:
  SavedData() { fs::create_directories(directory_); }
  ~SavedData() override { fs::remove_all(directory_); }

  // Blocks 0 and 1 of region 5 in shard 1, the second doubtful, and with the record of a write.
  void save_sample() {
    Server server(options_, network_);
    const ClusterMap map{.cluster_id = 9,
                         .epoch = 4,
                         .servers = {{1, "a:1"}, {kIncarnation, "b:1"}},
                         .shards = {{2, 0, 1}, {3, 1, 0}}};
    server.resume(kIncarnation, std::make_shared<ClusterMap>(map), {}, {{1, 2, {5, 1}}});
    for (std::uint32_t block = 0; block < 2; ++block) {
      const auto data = content(block);
      const BlockKey key{5, block};
      const std::vector<WriteId> writes(block, kWrite);
      ASSERT_TRUE(server.restore(1, {key, {3, 8}, checksum(key, data), block == 1, writes, data}));
    }
    save_server(server, kId, file_);
  }
  static void expect_sample(const Server& server, bool has_records = true) {
    EXPECT_EQ(server.saved_incarnation(), kIncarnation);
    EXPECT_EQ(server.map()->cluster_id, 9);
    EXPECT_EQ(server.map()->shards.at(1).epoch, 3);
    std::uint32_t next = 0;
    server.for_each_block(1, [&](const BlockCopy& copy) {
      EXPECT_EQ(copy.key, (BlockKey{5, next}));
      EXPECT_EQ(copy.version, (Version{3, 8}));
      EXPECT_EQ(copy.doubtful, next == 1);
      EXPECT_EQ(copy.writes, std::vector<WriteId>(has_records ? next : 0, kWrite));
      EXPECT_TRUE(std::ranges::equal(copy.data, content(next++)));
    });
    EXPECT_EQ(next, 2);
  }
  std::unique_ptr<Server> load() { return load_server(options_, network_, file_); }
  void overwrite(const std::string& bytes) { std::ofstream(file_, std::ios::binary) << bytes; }
  void expect_refused() {
    const std::string before = text_of(file_);
    EXPECT_THROW(load(), Error);
    EXPECT_EQ(text_of(file_), before);
  }

  const fs::path directory_ = fs::path(testing::TempDir()) / fmt::format("ff-saved-{}", getpid());
  const fs::path file_ = directory_ / "server-1.data";
  NoNetwork network_;
  ServerOptions options_{.id = kId, .entry = {.incarnation = 78, .capacity_blocks = 100}};
};

TEST_F(SavedData, ComesBackWholeAndIsPrivate) {
  save_sample();
  expect_sample(*load());
  EXPECT_EQ(fs::status(file_).permissions(), fs::perms::owner_read | fs::perms::owner_write);
}

// After a restore its versions mean nothing, and its regions' ids may be others'.
TEST_F(SavedData, IsDroppedByAServerThatIsAdmittedAsEmpty) {
  save_sample();
  const auto server = load();
  auto map = std::make_shared<ClusterMap>(*server->map());
  map->epoch = 9;
  map->servers[kId] = {.incarnation = options_.entry.incarnation, .up = true, .came_empty = true};
  map->shards[1] = {.epoch = 9, .primary = 0, .backup = kId, .filling = true};
  server->on_message(1, Lane::kDemand, MapUpdate{map}, 0);
  EXPECT_FALSE(server->store().has_blocks(1));
}

TEST_F(SavedData, KeepsHowFarItsBlocksHaveEveryWrite) {
  save_sample();
  const Coverage coverage = load()->coverage().at(0);
  EXPECT_EQ(coverage.fill_epoch, 2);
  EXPECT_EQ(coverage.filled, (BlockKey{5, 1}));
}

// Without them a row would keep a step that its optimizer's state has lost.
TEST_F(SavedData, KeepsTheDebtsOfItsBlocks) {
  save_sample();
  const auto server = load();
  const BlockKey key{5, 2};
  const auto data = content(key.block);
  const std::vector<std::uint8_t> debts{0, 1, 200};
  ASSERT_TRUE(server->restore(1, {key, {3, 8}, checksum(key, data), true, {}, data, debts}));
  save_server(*server, kId, file_);
  std::vector<std::vector<std::uint8_t>> found;
  load()->for_each_block(1, [&](const BlockCopy& copy) { found.push_back(copy.debts); });
  EXPECT_EQ(found, (std::vector<std::vector<std::uint8_t>>{{}, {}, debts}));
}

// Never regenerate the fixture: add one for each new format.
TEST_F(SavedData, FormatOneStillOpens) {
  fs::copy_file(FIXTURES "/format-1.data", file_);
  expect_sample(*load(), /*has_records=*/false);
}

TEST_F(SavedData, FormatTwoStillOpens) {
  fs::copy_file(FIXTURES "/format-2.data", file_);
  expect_sample(*load());
}

TEST_F(SavedData, FormatThreeStillOpens) {
  fs::copy_file(FIXTURES "/format-3.data", file_);
  expect_sample(*load());
}

TEST_F(SavedData, FormatFourStillOpensWithItsTrailer) {
  fs::copy_file(FIXTURES "/format-4.data", file_);
  expect_sample(*load());
  std::ifstream save(file_, std::ios::binary);
  // The first is in its head.
  EXPECT_EQ(read_origin(save, kId).unjoined, (std::vector<std::uint64_t>{78, 88}));
}

TEST_F(SavedData, AFileWithNoWholeListOfBlocksIsSetAsideAndNoneOfItIsUsed) {
  save_sample();
  const std::string whole = text_of(file_);
  overwrite(whole.substr(0, whole.find(std::string(kBlockBytes, 'a')) - 1));
  const auto server = load();
  EXPECT_EQ(server->saved_incarnation(), 0);
  EXPECT_EQ(server->store().frames().used(), 0);
  EXPECT_TRUE(fs::exists(file_.string() + ".damaged"));
}

TEST_F(SavedData, ASecondDamagedFileDoesNotReplaceTheFirst) {
  for (const char* text : {"first", "second"}) {
    overwrite(text);
    load();
  }
  EXPECT_EQ(text_of(file_.string() + ".damaged"), "first");
  EXPECT_EQ(text_of(file_.string() + ".damaged-2"), "second");
}

TEST_F(SavedData, AReadErrorAnywhereIsNotDamage) {
  struct FailingDisk : std::stringbuf {
    using std::stringbuf::stringbuf;
    int_type underflow() override { throw std::ios::failure("bad sector"); }
  };
  save_sample();
  const std::string whole = text_of(file_);
  // Nothing after the blocks is read from a sound file.
  const std::size_t end = whole.find(std::string(kBlockBytes, 'b')) + kBlockBytes;
  for (std::size_t at = 0; at < end; at += 13) {
    FailingDisk disk(whole.substr(0, at));
    std::istream in(&disk);
    Server server(options_, network_);
    try {
      read_saved_data(in, kId, server);
      FAIL() << at;
    } catch (const Error& error) {
      ASSERT_EQ(error.status(), FF_UNAVAILABLE) << at;
    }
  }
}

TEST_F(SavedData, AFileThatCannotBeReadIsRefusedAndLeftInPlace) {
  // Reading a process's memory at 0 gives EIO.
  for (const char* target : {"/proc/self/mem", "unmounted/server-1.data", ".", "/dev/null"}) {
    fs::create_symlink(target, file_);
    EXPECT_THROW(load(), Error) << target;
    EXPECT_TRUE(fs::remove(file_));
    EXPECT_TRUE(fs::is_empty(directory_));
  }
}

TEST_F(SavedData, ASectionThatIsIntactButNotUnderstoodIsRefusedAndKept) {
  std::string bytes = text_of(FIXTURES "/format-2.data");
  constexpr std::uint32_t kUnknownKind = 9;
  constexpr std::uint32_t kLastSection = 4;
  const std::array<std::uint32_t, 3> header{kUnknownKind, 0,
                                            checksum({kUnknownKind, kLastSection}, {})};
  std::memcpy(&bytes[bytes.size() - sizeof header], header.data(), sizeof header);
  overwrite(bytes);
  expect_refused();
}

TEST_F(SavedData, AFirstSectionOfAnUnknownKindIsRefusedAndKept) {
  save_sample();
  std::string bytes = text_of(file_);
  constexpr std::uint32_t kUnknownKind = 9;
  const std::array<std::uint32_t, 3> header{kUnknownKind, 0, checksum({kUnknownKind, 0}, {})};
  std::memcpy(bytes.data(), header.data(), sizeof header);
  overwrite(bytes);
  expect_refused();
}

TEST_F(SavedData, AChangedByteCostsOnlyTheBlockThatItIsIn) {
  save_sample();
  const std::string whole = text_of(file_);
  const std::size_t first = whole.find(std::string(kBlockBytes, 'a'));
  for (std::size_t at = 0; at < whole.size(); ++at) {
    std::string changed = whole;
    changed[at] ^= 2;
    std::istringstream in(changed);
    Server server(options_, network_);
    read_saved_data(in, kId, server);
    const bool is_in_a_block = at >= first && at < first + 2 * kBlockBytes;
    ASSERT_EQ(server.counters().corrupt_blocks, is_in_a_block ? 1 : 0) << at;
    ASSERT_EQ(server.store().size(), 2) << at;
    if (is_in_a_block) {
      at += 96;
    } else {
      expect_sample(server);
    }
  }
}

TEST_F(SavedData, AZeroedStartIsDamageLikeAnyOther) {
  save_sample();
  std::string text = text_of(file_);
  std::istringstream in(text.replace(0, 64, 64, '\0'));
  Server server(options_, network_);
  read_saved_data(in, kId, server);
  expect_sample(server);
}

TEST_F(SavedData, BlocksThatAreCutOffAreDamagedAndNotUnwritten) {
  save_sample();
  const std::string whole = text_of(file_);
  overwrite(whole.substr(0, whole.find(std::string(kBlockBytes, 'b')) + 1));
  const auto server = load();
  EXPECT_EQ(server->store().size(), 2);
  EXPECT_EQ(server->counters().corrupt_blocks, 1);
}

TEST_F(SavedData, WhereverFormatThreeIsCutNoBlockIsWrongOrUnwritten) {
  save_sample();
  const std::string whole = text_of(file_);
  const std::size_t head_bytes = whole.find(std::string(kBlockBytes, 'a'));
  for (std::size_t length = 0; length <= whole.size(); ++length) {
    SCOPED_TRACE(length);
    std::istringstream in(whole.substr(0, length));
    Server server(options_, network_);
    try {
      read_saved_data(in, kId, server);
    } catch (const Error& error) {
      ASSERT_EQ(error.status(), FF_CORRUPT);
      ASSERT_LT(length, head_bytes);
      continue;
    }
    ASSERT_GE(length, head_bytes);
    const std::size_t sound = std::min<std::size_t>((length - head_bytes) / kBlockBytes, 2);
    ASSERT_EQ(server.store().size(), 2);
    ASSERT_EQ(server.counters().corrupt_blocks, 2 - sound);
    server.for_each_block(1, [&](const BlockCopy& copy) {
      EXPECT_EQ(std::ranges::equal(copy.data, content(copy.key.block)), copy.key.block < sound);
    });
  }
}

TEST_F(SavedData, InFormatTwoOnlyABlocksOwnBytesMayChange) {
  const std::string whole = text_of(FIXTURES "/format-2.data");
  const auto status_of = [&](const std::string& bytes) {
    std::istringstream in(bytes);
    Server server(options_, network_);
    try {
      read_saved_data(in, kId, server);
      EXPECT_EQ(server.store().size(), 2);
      EXPECT_EQ(server.counters().corrupt_blocks, 1);
      return FF_OK;
    } catch (const Error& error) {
      return error.status();
    }
  };
  const auto is_in = [&](char letter, std::size_t at) {
    return at - whole.find(std::string(kBlockBytes, letter)) < kBlockBytes;
  };
  for (std::size_t at = 0; at < whole.size(); ++at) {
    const bool is_in_a_block = is_in('a', at) || is_in('b', at);
    if (is_in_a_block && at % 97 != 0) continue;
    std::string changed = whole;
    changed[at] ^= 2;
    ASSERT_EQ(status_of(changed), is_in_a_block ? FF_OK : FF_CORRUPT) << at;
    ASSERT_EQ(status_of(whole.substr(0, at)), FF_CORRUPT) << at;
  }
}

TEST_F(SavedData, ANewerFormatIsRefusedAndKept) {
  const std::array version{std::byte{kSavedDataVersion + 1}};
  const std::uint32_t crc = checksum({0x61646666, 0}, version);
  std::string bytes("ffda\1\0\0\0", 8);
  overwrite(bytes.append(reinterpret_cast<const char*>(&crc), sizeof crc) + char(version[0]));
  expect_refused();
}

TEST_F(SavedData, AnotherServersFileIsRefusedAndKept) {
  save_sample();
  options_.id = 0;
  expect_refused();
}

}  // namespace
}  // namespace ff
