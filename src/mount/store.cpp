#include "mount/store.h"

#include <algorithm>
#include <thread>
#include <utility>

#include "client/c_api.h"
#include "client/c_api_versions.h"
#include "client/keyed/layout.h"
#include "controller/names.h"
#include "mount/transfer_turns.h"

namespace ff::mount {
namespace {

// Lookups and the cache of open files keep a removed or replaced version for less than this.
constexpr Nanos kMostFreeingNs = 2 * kSecond;

constexpr std::uint64_t kMostSlackOfSmallFile = 1 << 20;
// So many files at a time take all that slack at once. A crowd of small ones would fill a quota.
constexpr int kMostHeadStarts = 8;

// With the '/', no path can mean another tenant's region.
std::string own(const std::string& path) { return '/' + path; }

// Each growth is a commit, so a file that keeps growing takes more room than it needs yet.
std::uint64_t with_slack(std::uint64_t size_bytes) {
  return size_bytes + std::max(std::min(32 * size_bytes, kMostSlackOfSmallFile), size_bytes / 8);
}

// False if the call fails in one of these ways.
bool succeeds(std::initializer_list<ff_status> failures, const std::function<void()>& call) {
  try {
    call();
    return true;
  } catch (const fairfetch::Error& error) {
    if (std::ranges::count(failures, error.status()) == 0) throw;
    return false;
  }
}

Found found_in(const Version& version) {
  return {version->id(), version->info().size_bytes, is_sealed(version), version};
}

void read_range(const fairfetch::Region& version, std::uint64_t offset, std::span<std::byte> out,
                Caching caching) try {
  static TransferTurns turns;
  turns.run(out.size(), [&] {
    if (caching == Caching::kInJob) return version.gather({&offset, 1}, out.size(), out);
    fairfetch::check(read_for_other_cache(*version.get(), offset, out));
  });
} catch (const fairfetch::Error& error) {
  // So that signals end the waits of those behind it.
  if (error.status() == FF_TIMEOUT || error.status() == FF_UNAVAILABLE) Patience::note_outage();
  throw;
}

// Its index and rows would be of different moments, so the copy could give an id another's row.
// Only the start is refused, since no copy is a keyed table without that.
void refuse_live_keyed_table(const OpenVersion& version, std::size_t head, std::uint64_t offset) {
  std::array<std::byte, keyed::Header::kMagic.size()> start{};
  if (offset >= start.size() || head < start.size()) return;
  read_range(version.region(), 0, start, Caching::kInJob);
  if (!std::ranges::equal(start, std::as_bytes(std::span(keyed::Header::kMagic)))) return;
  throw std::system_error(
      EBUSY, std::system_category(),
      fmt::format("'{}' is a writable keyed table, which may change as it is copied: read a "
                  "snapshot of it, or use `fairfetch get`",
                  without_root(version.region().get()->handle->name)));
}

}  // namespace

std::uint64_t OpenVersion::file_id() const {
  return states_ ? states_->id() : region_->get()->handle->info().file_id();
}

Nanos OpenVersion::published_at() const {
  return states_ ? states_->published_at() : region_->get()->handle->info().published_at;
}

std::optional<Nanos> OpenVersion::modified_at() const {
  const RegionInfo& info = timed().region().get()->handle->info();
  return info.kind == RegionKind::kSealed ? info.modified_at : std::nullopt;
}

std::size_t read_version(const OpenVersion& version, std::uint64_t offset, std::span<std::byte> out,
                         Caching caching) try {
  if (const auto& states = version.states()) return states->read(offset, out);
  const std::size_t head = head_bytes(version.region());
  refuse_live_keyed_table(version, head, offset);
  const std::size_t first = std::min(head - std::min(head, offset), out.size());
  if (first != 0) read_range(version.region(), offset, out.first(first), caching);
  offset += first;
  out = out.subspan(first);
  if (version.info().kind != FF_REGION_SEALED && offset + out.size() > version.info().size_bytes) {
    patiently([&] { version.refresh_to(offset + out.size()); });
  }
  const std::uint64_t size = version.info().size_bytes;
  const std::size_t length = std::min(out.size(), size - std::min(size, offset));
  read_range(version.region(), offset, out.first(length), caching);
  return first + length;
} catch (const fairfetch::Error& error) {
  if (error.status() != FF_NOT_FOUND) throw;
  // Programs take ENOENT for a file that never was, and go on without it.
  throw std::system_error(ESTALE, std::system_category(), error.what());
}

void check_readable(const OpenVersion& version) {
  const ff_status status = ff::check_readable(*version.region().get());
  if (status == FF_NOT_FOUND)
    throw std::system_error(ESTALE, std::system_category(), ff_last_error());
  fairfetch::check(status);
}

void check_replacement(ff_status status) {
  if (has_met_disk_failure() && status != FF_OK) {
    throw std::system_error(EIO, std::system_category(), ff_last_error());
  }
  fairfetch::check(status);
}

void hint_version(const OpenVersion& version, std::uint64_t offset, std::size_t bytes) {
  const std::uint64_t size = version.info().size_bytes;
  if (offset < size && !version.states())
    version.region().hint({&offset, 1}, std::min(bytes, size - offset));
}

void sync_version(const Version& version) {
  if (!is_sealed(version)) return;
  const ff_status status = ff_sync_region(version->region().get());
  if (status != FF_NOT_FOUND) fairfetch::check(status);
}

void set_time(const Version& version, Nanos modified_at) {
  if (!is_sealed(version)) return;
  patiently([&] { fairfetch::check(ff::set_time(*version->timed().region().get(), modified_at)); });
}

Store::Store(const ff_job_options& options)
    : credential_(options.credential), reads_(options), changes_(join_job()), loans_(join_job()) {
  ff_reservation* loan = nullptr;
  fairfetch::check(ff_reservation_new(loans_.get(), &loan));
  loan_.reset(loan);
}

std::optional<std::uint64_t> Store::lend_cache(std::uint64_t bytes) {
  std::uint64_t granted = 0;
  std::uint64_t most = 0;
  if (ff_reservation_resize(loan_.get(), bytes, &granted, &most) != FF_OK) return std::nullopt;
  return granted;
}

Version Store::open(const std::string& path) const {
  Version states = open_states(path);
  return states ? states : open_region(path);
}

Version Store::open_region(const std::string& path) const {
  return patiently([&]() -> Version {
    ff_region* region = nullptr;
    const ff_status status = ff_open_cached(reads_.get(), own(path).c_str(), &region);
    if (status == FF_NOT_FOUND) return nullptr;
    fairfetch::check(status);
    return std::make_shared<OpenVersion>(fairfetch::Region(nullptr, region));
  });
}

std::optional<Found> Store::find(const std::string& path) const {
  const Version states = open_states(path);
  return states ? found_in(states) : find_region(path);
}

std::optional<Found> Store::find_region(const std::string& path) const {
  if (Version version; succeeds({FF_LIMIT}, [&] { version = open_region(path); }))
    return version ? std::optional(found_in(version)) : std::nullopt;
  return find_listed(path);
}

std::optional<Found> Store::find_listed(const std::string& path) const {
  const NamesPage page = patiently([&] { return list_page(reads_, path, nullptr, true); });
  if (page->count == 0 || page->entries->name != path) return std::nullopt;
  const ff_entry& entry = *page->entries;
  return Found{entry.id, entry.size_bytes, entry.kind == FF_REGION_SEALED};
}

std::vector<Entry> Store::first_within(const std::string& folder) const {
  const NamesPage page = patiently([&] { return list_page(reads_, folder, nullptr, false); });
  std::vector<Entry> entries;
  for (const ff_entry& entry : std::span(page->entries, page->count))
    entries.push_back({entry.name, entry.size_bytes, entry.id});
  return entries;
}

std::vector<Entry> Store::list_regions(const std::string& prefix, Listed listed) const {
  return patiently([&] { return list_names(reads_, prefix, listed); });
}

void Store::sync(const std::string& folder) const {
  if (succeeds({FF_DATA_LOST}, [&] { fairfetch::check(ff_sync(changes_.get())); })) return;
  for (const Entry& entry :
       list_regions(folder, Listed::kByFolder)) {  // The loss may be another folder's.
    if (!entry.is_folder()) sync_version(open_region(entry.path));
  }
}

// In one commit, or another job could take the room between the two regions.
void Store::exchange(Room& room, const std::string& path, std::uint64_t size_bytes, bool replaces) {
  const ff_region_options options{
      .size_bytes = size_bytes, .kind = FF_REGION_SEALED, .replace = replaces ? 1 : 0};
  const auto create = [&] {
    if (!room.region) return changes_.create(own(path), options);
    ff_region* made = nullptr;
    fairfetch::check(
        create_in_place_of(*room.region->region().get(), own(path).c_str(), options, &made));
    return fairfetch::Region(nullptr, made);
  };
  const auto take = [&] { room = {std::make_shared<OpenVersion>(patiently(create)), path}; };
  if (room.region && succeeds({FF_FULL, FF_LIMIT}, take)) return;
  room = {};  // The new one may need its handle, or be too large for the servers to have both.
  take();
}

// A hidden region may have been deleted while its node was cut off, or sealed by an interrupted
// call.
void Store::grow(Room& room, const std::string& path, std::uint64_t size_bytes) {
  const auto extend = [&] { patiently([&] { room.region->region().grow(size_bytes); }); };
  if (room.region && succeeds({FF_NOT_FOUND, FF_READ_ONLY, FF_LIMIT}, extend)) return;
  exchange(room, path, size_bytes, /*replaces=*/true);
}

void Store::with_freed_room(const std::function<void()>& call) const {
  for (const Nanos end = last_change_at_ + kMostFreeingNs; clock_now() < end;) {
    if (succeeds({FF_FULL}, call)) return;
    std::this_thread::sleep_until(Patience::next_check());
  }
  call();
}

void Store::reserve(Room& room, const std::string& path, std::uint64_t size_bytes) {
  const std::uint64_t held_bytes = room.region ? room.region->info().size_bytes : 0;
  if (room.region && size_bytes <= held_bytes) return;
  std::shared_ptr<const int> head_start = head_starts_;
  const bool may_be_whole = held_bytes == 0 && size_bytes != 0;
  if (may_be_whole || head_start.use_count() > 1 + kMostHeadStarts) head_start = nullptr;
  const auto grow_ahead = [&] {
    grow(room, path, std::max(with_slack(size_bytes), head_start ? kMostSlackOfSmallFile : 0));
    room.head_start = std::move(head_start);
  };
  if ((held_bytes != 0 || head_start) && succeeds({FF_FULL, FF_LIMIT}, grow_ahead)) return;
  with_freed_room([&] { grow(room, path, size_bytes); });
}

// A load that has failed may have writes in doubt, so the next try is on a new region.
void Store::load(Room& room, const std::string& path, std::uint64_t size_bytes,
                 const ByteSource& source) {
  static TransferTurns turns;  // Apart from those of reads, which are short.
  const auto try_once = [&] {
    with_freed_room([&] {
      const bool fits = room.path == path && room.region->info().size_bytes <= size_bytes;
      fits ? grow(room, path, size_bytes) : exchange(room, path, size_bytes, /*replaces=*/true);
    });
    room.path.clear();
    const auto transfer = [&] { load_region(room.region->region(), source); };
    return succeeds({FF_NOT_FOUND}, [&] { turns.run(size_bytes, transfer); });
  };
  while (!patiently(try_once)) Patience::pause_for_outage();
}

Sealing Store::seal(const Version& loaded, const Predecessor& predecessor,
                    std::optional<Nanos> modified_at) {
  const std::string path = without_root(loaded->region().get()->handle->name);
  const Version earlier = open_states_of(path);
  // The catalog doesn't know a file of states, but only the region, if any, that has its name.
  const Version states = open_states(path);
  prepare_to_replace_states(path, loaded);
  const Sealing outcome = seal_region(loaded, [&] {
    const auto id = predecessor();
    return states && id == states->id() ? find_region(path).value_or(Found{}).id : id;
  });
  if (outcome != Sealing::kDone) return outcome;
  if (modified_at) mount::set_time(loaded, *modified_at);
  if (const auto failure = join_states(path, earlier)) std::rethrow_exception(failure);
  return outcome;
}

Sealing Store::seal_region(const Version& loaded, const Predecessor& predecessor) {
  return patiently([&] {
    const ff_status status = seal_after(loaded->region().get(), predecessor());
    if (status == FF_EXISTS) return Sealing::kOvertaken;
    if (status == FF_NOT_FOUND) return Sealing::kDeleted;
    if (status == FF_DATA_LOST) return Sealing::kDamaged;
    check_replacement(status);
    last_change_at_ = clock_now();
    return Sealing::kDone;
  });
}

Version Store::claim(const std::string& path, Room room) {
  const auto take_name = [&] {
    exchange(room, path, 0, /*replaces=*/false);
    patiently([&] { room.region->region().seal(); });
  };
  return succeeds({FF_EXISTS}, take_name) ? room.region : nullptr;
}

// After an error programs copy, and a copy lacks the optimizers' states and the revocations. So a
// renaming waits out an outage, and the catalog's receipt says what an earlier try has done.
void Store::change_once(const std::function<void(const ChangeId&)>& try_once) {
  std::optional<ChangeId> first;
  patiently([&] {
    ChangeId next;
    fairfetch::check(begin_change(changes_.get(), &next));
    if (!first) first = next;
    if (next.since - first->since > Receipts::kAlwaysKept) {
      throw std::system_error(EIO, std::system_category(),
                              "too much has changed in the outage to tell what a renaming did");
    }
    try_once(*first);
  });
  last_change_at_ = clock_now();
}

std::exception_ptr Store::rename(const std::string& from, const std::string& to, bool replaces) {
  save_states(from);
  const Version earlier = replaces ? open_states_of(to) : nullptr;
  if (replaces && is_states_folder(folder_above(to)))
    prepare_to_replace_states(to, open_region(from));
  rename_region(from, to, replaces);
  return join_states(to, earlier);
}

void Store::rename_region(const std::string& from, const std::string& to, bool replaces) {
  change_once([&](const ChangeId& change) {
    check_replacement(
        ff::rename_region(changes_.get(), own(from).c_str(), own(to).c_str(), replaces, change));
  });
}

std::exception_ptr Store::rename_folder(const std::string& from, const std::string& to,
                                        bool replaces) {
  if (is_states_folder(from)) {
    for (const Entry& entry : list(from)) save_states(entry.path);
  }
  if (is_states_folder(to) && !list_states(folder_above(to)).empty()) refuse(ENOTEMPTY);
  change_once([&](const ChangeId& change) {
    const ff_status status =
        ff::rename_folder(changes_.get(), from.c_str(), to.c_str(), replaces, change);
    if (status == FF_EXISTS && replaces) refuse(ENOTEMPTY);
    fairfetch::check(status);
  });
  std::exception_ptr failure;
  if (!is_states_folder(to)) return failure;
  for (const Entry& entry : list_regions(to, Listed::kByFolder)) {
    if (auto another = join_states(entry.path, nullptr)) failure = std::move(another);
  }
  return failure;
}

void Store::unlink(const std::string& path) {
  fairfetch::check(ff_unlink(changes_.get(), own(path).c_str()));
  last_change_at_ = clock_now();
}

}  // namespace ff::mount
