#include "runtime/server/saved_data.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <fstream>

#include "base/checksum.h"
#include "base/file_descriptor.h"
#include "base/files.h"
#include "base/pack.h"

namespace ff {
namespace {

namespace fs = std::filesystem;

// The file is a run of sections. Every version starts with the same first one.
enum class Kind : std::uint32_t { kFormat = 0x61646666, kServer = 1, kBlock, kRecord, kEnd };

struct SectionHeader {
  Kind kind{};
  std::uint32_t bytes = 0;
  std::uint32_t crc = 0;
};

constexpr std::size_t kMaxSectionBytes = std::size_t{16} << 20;

struct SavedServer {
  ServerId id = 0;
  std::uint64_t incarnation = 0;
  ClusterMap map;
  std::vector<std::uint64_t> unjoined;

  FF_FIELDS(id, incarnation, map, unjoined)
};

// The block's content comes first in its section, and then this.
struct SavedBlock {
  ShardId shard = 0;
  BlockCopy copy;

  FF_FIELDS(shard, copy.key.region, copy.key.block, copy.version, copy.crc, copy.doubtful,
            copy.writes)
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

class SectionWriter {
 public:
  explicit SectionWriter(std::ostream& out) : out_(out) {}

  void write(Kind kind, std::string_view body) {
    const SectionHeader header{kind, static_cast<std::uint32_t>(body.size()),
                               section_crc(kind, index_++, body)};
    frame_.assign(reinterpret_cast<const char*>(&header), sizeof header).append(body);
    out_ << frame_;
    if (!out_) check_system(-1, "write", FF_FULL);
  }

 private:
  std::ostream& out_;
  std::string frame_;
  std::uint32_t index_ = 0;
};

class SectionReader {
 public:
  explicit SectionReader(std::istream& in) : in_(in) {}

  Kind next() {
    SectionHeader header;
    read(reinterpret_cast<char*>(&header), sizeof header);
    require_intact(header.bytes <= kMaxSectionBytes, "is too long");
    body_.resize(header.bytes);
    read(body_.data(), body_.size());
    require_intact(header.crc == section_crc(header.kind, index_, body_), "fails its checksum");
    ++index_;
    return header.kind;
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
  // For a section that has passed its checksum: someone wrote it so, and may be able to read it.
  void require(bool condition, std::string_view otherwise) const {
    if (!condition) fail(FF_INVALID, "section {} {}", index_, otherwise);
  }
  void require_intact(bool condition, std::string_view otherwise) const {
    if (!condition) fail(FF_CORRUPT, "section {} {}", index_, otherwise);
  }

 private:
  void read(char* bytes, std::size_t count) {
    in_.read(bytes, static_cast<std::streamsize>(count));
    if (in_.bad()) check_system(-1, "read", FF_UNAVAILABLE);
    require_intact(in_.good(), "is cut short");
  }

  std::istream& in_;
  std::string body_;
  std::uint32_t index_ = 0;
};

// Returns the file's format.
std::uint32_t read_start(SectionReader& reader, ServerId id, Server& server) {
  reader.require(reader.next() == Kind::kFormat, "is not a format number");
  const auto version = reader.body<std::uint32_t>();
  if (version == 0 || version > kSavedDataVersion) {
    fail(FF_INVALID, "it has format {}, and this release reads formats up to {}", version,
         kSavedDataVersion);
  }
  reader.require(reader.next() == Kind::kServer, "does not describe a server");
  auto saved = reader.body<SavedServer>();
  if (saved.id != id) fail(FF_INVALID, "it belongs to server {}", saved.id);
  reader.require(saved.map.is_well_formed() && saved.map.epoch > 0, "has an unsound map");
  server.resume(saved.incarnation, std::make_shared<ClusterMap>(std::move(saved.map)),
                std::move(saved.unjoined));
  return version;
}

void read_block(const SectionReader& reader, std::uint32_t version, Server& server) {
  auto [shard, copy] = version == 1 ? reader.body<SavedBlockOfFormatOne>(kBlockBytes).block
                                    : reader.body<SavedBlock>(kBlockBytes);
  copy.data = reader.block();
  reader.require(shard < server.map()->shards.size(), "names an unknown shard");
  if (server.restore(shard, copy)) return;
  fail(FF_FULL, "it holds more blocks than the server's capacity");
}

fs::path partial_of(const fs::path& file) { return file.string() + ".partial"; }

FileDescriptor write_synced(const Server& server, ServerId id, const fs::path& path) {
  // Tenants' data is for the daemon's user alone, from the first byte.
  unlink(path.c_str());
  FileDescriptor created(check_system(
      open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR | S_IWUSR), "open"));
  std::ofstream out(path, std::ios::binary);
  write_saved_data(server, id, out);
  out.close();
  if (!out) check_system(-1, "write", FF_FULL);
  check_system(fsync(created.get()), "fsync");
  return created;
}

fs::path set_aside(const fs::path& file) {
  fs::path place = file.string() + ".damaged";
  for (int number = 2; fs::exists(place); ++number) {
    place = fmt::format("{}.damaged-{}", file.string(), number);
  }
  fs::rename(file, place);
  return place;
}

}  // namespace

void write_saved_data(const Server& server, ServerId id, std::ostream& out) {
  SectionWriter writer(out);
  const ClusterMap& map = *server.map();
  writer.write(Kind::kFormat, pack(kSavedDataVersion));
  writer.write(Kind::kServer, pack(SavedServer{id, server.saved_incarnation(), map,
                                               server.unjoined_incarnations()}));
  std::string body;
  for (std::size_t index = 0; index < map.shards.size(); ++index) {
    const auto shard = static_cast<ShardId>(index);
    server.for_each_block(shard, [&](const BlockCopy& copy) {
      body.assign(reinterpret_cast<const char*>(copy.data.data()), copy.data.size());
      writer.write(Kind::kBlock, body += pack(SavedBlock{shard, copy}));
    });
  }
  writer.write(Kind::kEnd, "");
}

void read_saved_data(std::istream& in, ServerId id, Server& server) {
  SectionReader reader(in);
  const std::uint32_t version = read_start(reader, id, server);
  for (Kind kind = reader.next(); kind != Kind::kEnd; kind = reader.next()) {
    if (kind == Kind::kBlock) {
      read_block(reader, version, server);
    } else {
      reader.require(kind == Kind::kRecord && version == 1, "is of an unknown kind");
    }
  }
}

void save_server(const Server& server, ServerId id, const fs::path& file) {
  const fs::path partial = partial_of(file);
  bool may_be_in_place = false;
  try {
    const FileDescriptor written = write_synced(server, id, partial);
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
  auto server = std::make_unique<Server>(options, network);
  // A link that leads nowhere is no sign that there is no data.
  if (!fs::exists(fs::symlink_status(file))) return server;
  try {
    if (fs::is_other(file)) fail(FF_INVALID, "it is not a file");
    std::ifstream in(file, std::ios::binary);
    check_system(in ? 0 : -1, "open");
    read_saved_data(in, options.id, *server);
    spdlog::info("loaded {} blocks from {}", server->store().frames().used(), file.string());
    return server;
  } catch (const Error& error) {
    if (error.status() != FF_CORRUPT) {
      fail(error.status(), "can't load {}: {}", file.string(), error.what());
    }
    spdlog::warn("starting empty: {} is damaged, and now {}: {}", file.string(),
                 set_aside(file).filename().string(), error.what());
  }
  server.reset();
  return std::make_unique<Server>(options, network);
}

}  // namespace ff
