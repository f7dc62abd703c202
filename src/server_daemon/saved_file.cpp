#include "server_daemon/saved_file.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <fstream>
#include <sstream>

#include "admin/crypto.h"
#include "base/checksum.h"
#include "base/files.h"
#include "base/pack.h"
#include "daemon/machine_ids.h"
#include "server_daemon/file_storage.h"
#include "server_daemon/trailers.h"

namespace ff {

namespace fs = std::filesystem;

namespace {

constexpr std::size_t kMostPredecessors = 1000;

// It outlasts a reboot. A copy of the folder has another, and so has its disk on another machine.
std::uint64_t place_of(const fs::path& folder) {
  struct statx found {};
  statx(AT_FDCWD, folder.c_str(), 0, STATX_INO | STATX_BTIME, &found);
  const std::uint64_t born_at = found.stx_btime.tv_sec * kSecond + found.stx_btime.tv_nsec;
  const std::string machine = read_machine_id();
  // An overlay may give a folder a new number at any time.
  return hash_number(fmt::format("{} {}", machine, born_at != 0 ? born_at : found.stx_ino));
}

// A note of release 0.3.0 or earlier has no head. No flipped bit makes a head look like its start.
constexpr std::string_view kNoteMagic = "ffno";

std::string head_of_note(std::string_view body) {
  return fmt::format("{}{:08x}", kNoteMagic, extend_checksum(0, std::as_bytes(std::span(body))));
}

}  // namespace

struct SavedFile::NoteOfFormatThree {
  Note note;
  std::uint64_t resumes = 0;
  std::vector<std::uint64_t> unjoined;

  static Note read(std::string_view bytes);
  FF_FIELDS(note.owner, resumes, unjoined, note.predecessors, note.joined, note.of_old_saves)
};

SavedFile::Note SavedFile::NoteOfFormatThree::read(std::string_view bytes) try {
  auto old = unpack<NoteOfFormatThree>(bytes);
  if (old.resumes != 0) old.note.of_old_saves.emplace_back(old.resumes, old.unjoined);
  return old.note;
} catch (const Error&) {
  return {};
}

void SavedFile::Note::add_to(std::vector<std::uint64_t>& unjoined, std::uint64_t saved) const {
  for (const auto& [whose, holders] : of_old_saves) {
    for (const std::uint64_t holder : holders) {
      if (whose == saved && std::ranges::count(unjoined, holder) == 0) unjoined.push_back(holder);
    }
  }
}

std::vector<std::uint64_t> SavedFile::Note::crashed() const {
  std::vector<std::uint64_t> owners = predecessors;
  owners.push_back(owner);
  owners.erase(owners.begin(), unsaved == 0 ? owners.end() : std::ranges::find(owners, unsaved));
  return owners;
}

SavedFile::SavedFile(const fs::path& directory, ServerOptions options)
    : options_(std::move(options)),
      file_(path_in(directory, options_.id)),
      note_file_(directory / fmt::format("server-{}.owner", options_.id)) {}

fs::path SavedFile::path_in(const fs::path& directory, ServerId id) {
  return directory / fmt::format("server-{}.data", id);
}

fs::path SavedFile::sealed_folder() const {
  return FileStorage::path_in(file_.parent_path(), options_.id);
}

std::unique_ptr<Server> SavedFile::load(Network& network) {
  ServerOptions options = options_;
  const Note last = read_note();
  if (last.unsaved != 0) options.crashed_after = last.joined;
  // The owner of the folder that this is a copy of may be running yet.
  if (last.place == 0 || last.place == place_of(file_.parent_path()))
    options.crashed = last.crashed();
  std::unique_ptr<Server> server = load_server(options, network, file_);
  if (server->saved_incarnation() != 0) own_ = stamp();
  Note note = read_note();
  named_ = server->unjoined_incarnations();
  std::erase(named_, options_.entry.incarnation);
  std::vector<std::uint64_t> unjoined = named_;
  note.add_to(unjoined, server->saved_incarnation());
  server->set_unjoined(std::move(unjoined));
  if (note.owner != 0) note.predecessors.push_back(note.owner);
  if (note.predecessors.size() > kMostPredecessors)
    note.predecessors.erase(note.predecessors.begin());
  predecessors_ = note.predecessors;
  note.owner = options_.entry.incarnation;
  try_to_write(note);
  return server;
}

void SavedFile::try_to_write(const Note& note) const {
  try {
    const std::string body = pack(note);
    write_private_file(note_file_, head_of_note(body) + body);
  } catch (const Error& error) {
    spdlog::warn("{}", error.what());  // A full disk must not keep a server from starting.
  }
}

void SavedFile::note_joining(MapPtr map) {
  joined_ = std::move(map);
  Note note = read_note();
  if (note.owner != options_.entry.incarnation) return;
  note.joined = MapName::of(*joined_);
  note.unsaved = note.owner;
  note.place = place_of(file_.parent_path());
  try_to_write(note);
}

void SavedFile::settle(bool has_resumed) {
  if (std::exchange(is_settled_, true) || has_lost_its_place()) return;
  try {
    if (is_in_place() && !has_resumed) {
      spdlog::warn("the cluster has gone on without the data in {}, which is now {}",
                   file_.string(), set_aside(file_, "unused").filename().string());
    }
    if (is_in_place() || !stamp()) discard_saved_data(file_);
  } catch (const fs::filesystem_error& error) {
    spdlog::warn("{}", error.what());
  }
  own_.reset();
}

void SavedFile::write_save(const Server& server, const fs::path& file,
                           const fs::path& sealed_folder) const {
  const std::uint64_t self = options_.entry.incarnation;
  const auto change_note = [&](std::uint64_t from, std::uint64_t to) {
    Note note = read_note();
    if (std::exchange(note.unsaved, to) != from) return false;
    try_to_write(note);
    return true;
  };
  bool has_changed = false;
  try {
    save_server(server, options_.id, file, sealed_folder,
                [&] { has_changed = change_note(self, 0); });
  } catch (const Error& error) {
    if (has_changed && error.status() != FF_WRITE_UNKNOWN) change_note(0, self);
    throw;
  }
}

fs::path SavedFile::save(const Server& server) {
  if (server.has_joined()) settle(server.has_resumed());
  try {
    if (has_lost_its_place()) {
      fs::path aside = free_name(file_, "stray");
      spdlog::warn("{} is another server's now", file_.string());
      write_save(server, aside, {});
      return aside;
    }
    if (!server.has_joined() && is_in_place() && append_unjoined(server)) return file_;
    if (stamp() && !is_in_place()) {
      spdlog::warn("{} was put there after this server started, and is now {}", file_.string(),
                   set_aside(file_, "unused").filename().string());
    }
    write_save(server, file_, sealed_folder());
    return file_;
  } catch (const fs::filesystem_error& error) {
    fail(FF_UNAVAILABLE, "can't save {}: {}", file_.string(), error.code().message());
  } catch (const Error& error) {
    if (error.status() == FF_WRITE_UNKNOWN && !has_lost_its_place()) own_ = stamp();
    throw;
  }
}

bool SavedFile::append_unjoined(const Server& server) try {
  std::vector<std::uint64_t> unjoined = server.unjoined_incarnations();
  std::erase_if(unjoined,
                [&](std::uint64_t each) { return std::ranges::count(named_, each) != 0; });
  return Trailers::append(file_, server.saved_incarnation(), unjoined);
} catch (const Error&) {
  own_ = stamp();  // Even a write that fails may change it.
  throw;
}

std::vector<fs::path> SavedFile::all_saves() const {
  const std::string own = file_.filename();
  std::vector<fs::path> saves;
  for (const fs::directory_entry& entry : fs::directory_iterator(file_.parent_path())) {
    const std::string name = entry.path().filename();
    const bool is_save =
        name == own || name.starts_with(own + ".unused") || name.starts_with(own + ".stray");
    if (is_save && entry.is_regular_file()) saves.push_back(entry.path());
  }
  return saves;
}

SavedOrigin SavedFile::origin_of(std::istream& save) const {
  SavedOrigin origin = read_origin(save, options_.id);
  read_note().add_to(origin.unjoined, origin.incarnation);
  return origin;
}

SavedFile::Note SavedFile::read_note() const {
  std::ostringstream bytes;
  bytes << std::ifstream(note_file_, std::ios::binary).rdbuf();
  std::string_view body = bytes.view();
  if (body.starts_with(kNoteMagic)) {
    body.remove_prefix(std::min(body.size(), head_of_note({}).size()));
    if (!bytes.view().starts_with(head_of_note(body))) {
      spdlog::warn("{} is damaged, and counts as missing", note_file_.string());
      return {};
    }
  }
  try {
    return unpack<Note>(body);
  } catch (const Error&) {
    return NoteOfFormatThree::read(body);
  }
}

std::optional<SavedFile::Stamp> SavedFile::stamp_of(const fs::path& file) {
  struct stat found {};
  if (lstat(file.c_str(), &found) < 0) return std::nullopt;
  return Stamp{static_cast<std::int64_t>(found.st_ino), found.st_size,
               found.st_mtim.tv_sec * kSecond + found.st_mtim.tv_nsec};
}

bool SavedFile::holds_an_earlier_save() const {
  std::error_code unknown;
  if (!joined_ || !fs::is_regular_file(file_, unknown)) return false;
  try {
    std::ifstream in(file_, std::ios::binary);
    return read_origin(in, options_.id).map.precedes(*joined_);
  } catch (const Error&) {
    return false;
  }
}

// With no note, as on a new disk, the place is free unless there is data in it. A predecessor's
// note is a copy, or could not be replaced, or is on a disk that was mounted late.
bool SavedFile::has_lost_its_place() const {
  const Note note = read_note();
  if (note.owner == options_.entry.incarnation ||
      std::ranges::count(predecessors_, note.owner) != 0)
    return false;
  if (note.owner == 0 && (!stamp() || is_in_place())) return false;
  if (note.joined.epoch == 0) return !holds_an_earlier_save();
  return !joined_ || !note.joined.precedes(*joined_);
}

}  // namespace ff
