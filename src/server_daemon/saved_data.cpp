#include "server_daemon/saved_data.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <cstring>
#include <fstream>

#include "base/checksum.h"
#include "base/file_descriptor.h"
#include "base/files.h"
#include "base/pack.h"
#include "server/debts.h"
#include "server/disk/archive.h"
#include "server_daemon/omissions.h"
#include "server_daemon/trailers.h"

namespace ff {
namespace {

namespace fs = std::filesystem;

// The file starts with its head, a run of sections. Every format has the same first one. From
// format 3 on, the blocks' bytes follow, then the head again, and then the layout's section once
// more. Trailers may follow any format.
enum class Kind : std::uint32_t {
  kFormat = 0x61646666,
  kServer = 1,
  kBlock,   // Formats 1 and 2.
  kRecord,  // Format 1.
  kEnd,
  kLayout,
  kIndex,
  kOmission,
};

struct SectionHeader {
  Kind kind{};
  std::uint32_t bytes = 0;
  std::uint32_t crc = 0;
};

constexpr std::size_t kMaxSectionBytes = std::size_t{16} << 20;

constexpr std::uint32_t kLayoutPlace = 1;
// An index section ends with this many blocks and records of writes.
constexpr std::size_t kIndexEntries = 256;

// Not packed, so that its size is known.
struct Layout {
  std::uint64_t head_bytes = 0;
  std::uint64_t blocks = 0;

  [[nodiscard]] std::uint64_t place_of(std::uint64_t block) const {
    return head_bytes + block * kBlockBytes;
  }
};

struct SavedServer {
  ServerId id = 0;
  std::uint64_t incarnation = 0;
  ClusterMap map;
  std::vector<std::uint64_t> unjoined;
  std::vector<Coverage> coverage;
  SeenCommit mark;

  FF_FIELDS(id, incarnation, map, unjoined, coverage, mark)
};

// In formats 1 and 2 the block's content comes first in its section, and then this.
struct SavedBlock {
  ShardId shard = 0;
  BlockCopy copy;

  FF_FIELDS(shard, copy.key.region, copy.key.block, copy.version, copy.crc, copy.doubtful,
            copy.writes, copy.debts)
};

// Format 1 kept the records of writes in another form. They are skipped: the agents that could
// retry those writes speak another wire version.
struct SavedBlockOfFormatOne {
  SavedBlock block;

  FF_FIELDS(block.shard, block.copy.key.region, block.copy.key.block, block.copy.version,
            block.copy.crc, block.copy.doubtful)
};

// Covers the section's place too, so that a lost, repeated or moved one is noticed.
std::uint32_t section_crc(Kind kind, std::uint32_t index, std::string_view body) {
  return checksum({static_cast<std::uint32_t>(kind), index}, std::as_bytes(std::span(body)));
}

void write_bytes(std::ostream& out, Bytes bytes) {
  out.write(reinterpret_cast<const char*>(bytes.data()), std::ssize(bytes));
  if (!out) check_system(-1, "write", FF_FULL);
}

class SectionWriter {
 public:
  explicit SectionWriter(std::ostream& out, std::uint32_t index = 0) : out_(out), index_(index) {}

  void write(Kind kind, std::string_view body) {
    const SectionHeader header{kind, static_cast<std::uint32_t>(body.size()),
                               section_crc(kind, index_++, body)};
    write_bytes(out_, std::as_bytes(std::span(&header, 1)));
    write_bytes(out_, std::as_bytes(std::span(body)));
  }
  void write(const Layout& layout) {
    write(Kind::kLayout, {reinterpret_cast<const char*>(&layout), sizeof layout});
  }

 private:
  std::ostream& out_;
  std::uint32_t index_;
};

// Takes a section that is damaged from the head's second copy, if the file has one.
class SectionReader {
 public:
  explicit SectionReader(std::istream& in) : in_(in), trailers_(in) {}

  [[nodiscard]] const Trailers& trailers() const { return trailers_; }

  Kind next() {
    const char* flaw = read_section(at_, index_);
    if (flaw != nullptr && (layout_ || find_last_layout())) {
      flaw = read_section(layout_->place_of(layout_->blocks) + at_, index_);
    }
    if (flaw != nullptr) fail(FF_CORRUPT, "section {} {}", index_, flaw);
    if (index_ == kLayoutPlace) note_layout();
    at_ += sizeof header_ + body_.size();
    ++index_;
    return header_.kind;
  }
  template <typename T>
  [[nodiscard]] T body(std::size_t offset = 0) const {
    require(offset < body_.size(), "is too short");
    try {
      return unpack<T>(std::string_view(body_).substr(offset));
    } catch (const Error& error) {
      fail(FF_INVALID, "section {}: {}", index_, error.what());
    }
  }
  [[nodiscard]] Bytes block() const { return std::as_bytes(std::span(body_)).first(kBlockBytes); }
  // The bytes of the block that is listed next, with zeros for what is cut off. Its own checksum
  // tells whether they are sound.
  Bytes next_listed_block() {
    require(layout_ && blocks_ < layout_->blocks, "lists too many blocks");
    body_.assign(kBlockBytes, '\0');
    read(layout_->place_of(blocks_++), body_.data(), body_.size());
    return block();
  }
  void skip_listed_block() { ++blocks_; }
  // For a section that has passed its checksum: someone wrote it so, and may be able to read it.
  void require(bool condition, std::string_view otherwise) const {
    if (!condition) fail(FF_INVALID, "section {} {}", index_, otherwise);
  }

 private:
  // Returns what is wrong with it, or null.
  const char* read_section(std::uint64_t at, std::uint32_t index) {
    if (!read(at, reinterpret_cast<char*>(&header_), sizeof header_)) return "is cut short";
    if (header_.kind == Kind{}) return "is blank";  // At the start, zeros would pass the checksum.
    if (header_.bytes > kMaxSectionBytes) return "is too long";
    body_.resize(header_.bytes);
    if (!read(at + sizeof header_, body_.data(), body_.size())) return "is cut short";
    const bool is_usable =
        header_.crc == section_crc(header_.kind, index, body_) || has_sound_entry(index);
    return is_usable ? nullptr : "fails its checksum";
  }
  // For a block's section in formats 1 and 2. Checksums are linear, so the one in the entry tells
  // what the block's true bytes added to the section's, and the rest can be checked without them.
  [[nodiscard]] bool has_sound_entry(std::uint32_t index) const {
    if (header_.kind != Kind::kBlock || body_.size() <= kBlockBytes) return false;
    try {
      const BlockCopy copy = body<SavedBlockOfFormatOne>(kBlockBytes).block.copy;
      const std::uint32_t seeds = section_crc(Kind::kBlock, index, "") ^ checksum_seed(copy.key);
      const std::uint32_t after_bytes = copy.crc ^ shift_checksum(seeds, kBlockBytes);
      const Bytes entry = std::as_bytes(std::span(body_)).subspan(kBlockBytes);
      return extend_checksum(after_bytes, entry) == header_.crc;
    } catch (const Error&) {
      return false;
    }
  }
  void note_layout() {
    if (header_.kind != Kind::kLayout || body_.size() != sizeof(Layout)) return;
    std::memcpy(&layout_.emplace(), body_.data(), body_.size());
  }
  bool find_last_layout() {
    constexpr std::uint64_t kBytes = sizeof(SectionHeader) + sizeof(Layout);
    const std::uint64_t end = trailers_.start();
    if (end >= kBytes && read_section(end - kBytes, kLayoutPlace) == nullptr) note_layout();
    return layout_.has_value();
  }
  // False if the file ends first.
  bool read(std::uint64_t at, char* bytes, std::size_t count) {
    in_.clear();
    if (at != position_) in_.seekg(static_cast<std::streamoff>(at));  // That empties the buffer.
    in_.read(bytes, static_cast<std::streamsize>(count));
    if (in_.bad()) check_system(-1, "read", FF_UNAVAILABLE);
    position_ = in_.good() ? std::optional(at + count) : std::nullopt;
    return in_.good();
  }

  std::istream& in_;
  const Trailers trailers_;
  std::optional<std::uint64_t> position_;  // The stream's.
  std::optional<Layout> layout_;
  SectionHeader header_;
  std::string body_;
  std::uint64_t at_ = 0;  // Of the next section, in its copy of the head.
  std::uint32_t index_ = 0;
  std::uint64_t blocks_ = 0;
};

struct Start {
  std::uint32_t version = 0;
  SavedServer server;
};

Start read_start(SectionReader& reader, ServerId id) {
  reader.require(reader.next() == Kind::kFormat, "is not a format number");
  const auto version = reader.body<std::uint32_t>();
  if (version == 0 || version > kSavedDataVersion) {
    fail(FF_INVALID, "it has format {}, and this release reads formats up to {}", version,
         kSavedDataVersion);
  }
  reader.require(version < 3 || reader.next() == Kind::kLayout, "is not a layout");
  reader.require(reader.next() == Kind::kServer, "does not describe a server");
  auto saved = reader.body<SavedServer>();
  if (saved.id != id) fail(FF_INVALID, "it belongs to server {}", saved.id);
  reader.require(saved.map.is_well_formed() && saved.map.epoch > 0, "has an unsound map");
  reader.trailers().add_to(saved.unjoined, saved.incarnation);
  return {version, std::move(saved)};
}

void read_blocks(SectionReader& reader, const Start& start,
                 const std::function<bool(ShardId, BlockKey)>& is_wanted,
                 const std::function<void(ShardId, const BlockCopy&)>& visit,
                 const std::function<void(Omission)>& note_omission) {
  const std::uint32_t version = start.version;
  const auto offer = [&](SavedBlock block) {
    reader.require(block.shard < start.server.map.shards.size(), "names an unknown shard");
    if (!is_wanted(block.shard, block.copy.key)) return reader.skip_listed_block();
    block.copy.data = version >= 3 ? reader.next_listed_block() : reader.block();
    visit(block.shard, block.copy);
  };
  for (Kind kind = reader.next(); kind != Kind::kEnd; kind = reader.next()) {
    if (kind == Kind::kIndex && version >= 3) {
      for (SavedBlock& block : reader.body<std::vector<SavedBlock>>()) offer(std::move(block));
    } else if (kind == Kind::kBlock && version < 3) {
      offer(version == 1 ? reader.body<SavedBlockOfFormatOne>(kBlockBytes).block
                         : reader.body<SavedBlock>(kBlockBytes));
    } else if (kind == Kind::kOmission) {
      auto omission = reader.body<Omission>();
      reader.require(omission.segment.shard < start.server.map.shards.size(),
                     "names an unknown shard");
      note_omission(std::move(omission));
    } else {
      reader.require(kind == Kind::kRecord && version == 1, "is of an unknown kind");
    }
  }
}

void for_each_block(const Server& server, const std::vector<Omission>& omissions,
                    const std::function<void(const SavedBlock&)>& visit) {
  const OmittedBlocks omitted(omissions);
  for (std::size_t index = 0; index < server.map()->shards.size(); ++index) {
    const auto shard = static_cast<ShardId>(index);
    server.for_each_block(shard, [&](const BlockCopy& copy) {
      if (!omitted.contains(shard, copy.key)) visit({shard, copy});
    });
  }
}

// Returns the number of blocks.
std::uint64_t write_head(const Server& server, ServerId id, const Layout& layout,
                         const std::vector<Omission>& omissions, std::ostream& out) {
  SectionWriter writer(out);
  writer.write(Kind::kFormat, pack(kSavedDataVersion));
  writer.write(layout);
  writer.write(Kind::kServer,
               pack(SavedServer{id, server.saved_incarnation(), *server.map(),
                                server.unjoined_incarnations(), server.coverage(), server.mark()}));
  std::uint64_t blocks = 0;
  std::size_t entries = 0;
  std::vector<SavedBlock> index;
  for (const Omission& omission : omissions) writer.write(Kind::kOmission, pack(omission));
  for_each_block(server, omissions, [&](const SavedBlock& block) {
    ++blocks;
    index.push_back(block);
    entries += 1 + block.copy.writes.size() + block.copy.debts.size() / sizeof(DebtHead);
    if (entries < kIndexEntries) return;
    writer.write(Kind::kIndex, pack(std::exchange(index, {})));
    entries = 0;
  });
  if (!index.empty()) writer.write(Kind::kIndex, pack(index));
  writer.write(Kind::kEnd, "");
  return blocks;
}

fs::path partial_of(const fs::path& file) { return file.string() + ".partial"; }

FileDescriptor write_synced(const Server& server, ServerId id, const fs::path& path,
                            const fs::path& sealed_folder) {
  // Tenants' data is for the daemon's user alone, from the first byte.
  unlink(path.c_str());
  FileDescriptor created(check_system(
      open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR | S_IWUSR), "open"));
  std::ofstream out(path, std::ios::binary);
  write_saved_data(server, id, out, sealed_folder);
  out.close();
  if (!out) check_system(-1, "write", FF_FULL);
  check_system(fsync(created.get()), "fsync");
  return created;
}

std::unique_ptr<Server> make_server(const ServerOptions& options, Network& network) {
  auto server = std::make_unique<Server>(options, network);
  server->store().keep_books_on_huge_pages();
  return server;
}

}  // namespace

void write_saved_data(const Server& server, ServerId id, std::ostream& out,
                      const fs::path& sealed_folder) {
  const std::vector<Omission> omissions = omissions_of(server, sealed_folder);
  Layout layout;
  layout.blocks = write_head(server, id, layout, omissions, out);
  layout.head_bytes = static_cast<std::uint64_t>(out.tellp());
  for_each_block(server, omissions,
                 [&](const SavedBlock& block) { write_bytes(out, block.copy.data); });
  write_head(server, id, layout, omissions, out);
  SectionWriter(out, kLayoutPlace).write(layout);
  // The first head was written before the layout was known.
  SectionWriter start(out.seekp(0));
  start.write(Kind::kFormat, pack(kSavedDataVersion));
  start.write(layout);
}

void read_saved_data(std::istream& in, ServerId id, Server& server) {
  SectionReader reader(in);
  const Start start = read_start(reader, id);
  server.resume(start.server.incarnation, std::make_shared<ClusterMap>(start.server.map),
                start.server.unjoined, start.server.coverage);
  server.witness(start.server.mark);
  const auto refuse = [] { fail(FF_FULL, "it holds more blocks than the server's capacity"); };
  std::uint64_t omitted = 0;
  read_blocks(
      reader, start, [](ShardId, BlockKey) { return true; },
      [&](ShardId shard, const BlockCopy& block) {
        if (!server.restore(shard, block)) refuse();
      },
      [&](Omission omission) {
        omitted += omission.blocks();
        server.archive().add(std::move(omission));
      });
  // With the capacity that it had, it must start whatever it was waiting to load.
  const auto& servers = start.server.map.servers;
  const std::uint64_t room = server.store().room();
  if (omitted > room && id < servers.size() &&
      server.store().size() + room < servers[id].capacity_blocks)
    refuse();
}

SavedOrigin read_origin(std::istream& in, ServerId id) {
  SectionReader reader(in);
  SavedServer saved = read_start(reader, id).server;
  // A server that frees a shard forgets its coverage too. Formats 1 and 2 have none.
  saved.coverage.resize(saved.map.shards.size());
  std::vector<SavedOrigin::Shard> shards;
  for (std::size_t shard = 0; shard < saved.coverage.size(); ++shard) {
    const Epoch full = saved.coverage[shard].full_epoch;
    const ShardConfig& config = saved.map.shards[shard];
    shards.push_back({full != 0 ? full : config.reset_epoch, full != 0 || config.is_full_copy(id)});
  }
  return {saved.incarnation, std::move(saved.unjoined), MapName::of(saved.map), std::move(shards)};
}

std::vector<Segment> for_each_saved_block(
    std::istream& in, ServerId id, const std::function<bool(ShardId, BlockKey)>& is_wanted,
    const std::function<void(ShardId, const BlockCopy&)>& visit) {
  SectionReader reader(in);
  const Start start = read_start(reader, id);
  std::vector<Segment> omitted;
  read_blocks(reader, start, is_wanted, visit,
              [&](const Omission& omission) { omitted.push_back(omission.segment); });
  return omitted;
}

fs::path free_name(const fs::path& file, std::string_view ending) {
  fs::path name = fmt::format("{}.{}", file.string(), ending);
  for (int number = 2; fs::exists(fs::symlink_status(name)); ++number) {
    name = fmt::format("{}.{}-{}", file.string(), ending, number);
  }
  return name;
}

fs::path set_aside(const fs::path& file, std::string_view ending) {
  fs::path place = free_name(file, ending);
  fs::rename(file, place);
  return place;
}

void save_server(const Server& server, ServerId id, const fs::path& file,
                 const fs::path& sealed_folder, const std::function<void()>& before_naming) {
  const fs::path partial = partial_of(file);
  bool may_be_in_place = false;
  try {
    const FileDescriptor written = write_synced(server, id, partial, sealed_folder);
    if (before_naming) before_naming();
    const int renamed = rename(partial.c_str(), file.c_str());
    may_be_in_place = renamed == 0 || errno == EIO;
    check_system(renamed, "rename");
    sync_name(written.get(), file);
  } catch (const std::exception& error) {
    unlink(partial.c_str());
    fail(may_be_in_place ? FF_WRITE_UNKNOWN : FF_UNAVAILABLE, "can't save {}: {}", file.string(),
         error.what());
  }
}

void discard_saved_data(const fs::path& file) {
  unlink(file.c_str());
  unlink(partial_of(file).c_str());
}

std::unique_ptr<Server> load_server(const ServerOptions& options, Network& network,
                                    const fs::path& file) {
  auto server = make_server(options, network);
  // A link that leads nowhere is no sign that there is no data.
  if (!fs::exists(fs::symlink_status(file))) return server;
  try {
    if (fs::is_other(file)) fail(FF_INVALID, "it is not a file");
    std::ifstream in(file, std::ios::binary);
    check_system(in ? 0 : -1, "open");
    read_saved_data(in, options.id, *server);
    spdlog::info("loaded {} blocks from {}", server->store().frames().used(), file.string());
    if (const std::uint64_t damaged = server->counters().corrupt_blocks; damaged != 0) {
      spdlog::warn("{} of them are damaged, and will be repaired from their other copies", damaged);
    }
    return server;
  } catch (const Error& error) {
    if (error.status() != FF_CORRUPT) {
      fail(error.status(), "can't load {}: {}", file.string(), error.what());
    }
    spdlog::warn("starting empty: {} is damaged, and now {}: {}", file.string(),
                 set_aside(file, "damaged").filename().string(), error.what());
  }
  server.reset();
  return make_server(options, network);
}

}  // namespace ff
