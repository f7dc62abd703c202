#include "server/disk/own_disk.h"

namespace ff {
namespace {

using Kind = DiskStep::Kind;

// Files that are written together share the file system's commits. As many again may wait.
constexpr std::size_t kBatchFiles = 64;
constexpr std::size_t kBatchBytes = std::size_t{8} << 20;
constexpr std::size_t kNamesAtOnce = 128;
constexpr Nanos kPollsPerRetry = 5;
constexpr Nanos kSlowLeases = 10;
// The folder is listed whenever another program is seen to have changed it, and again and again
// besides. The rest between two of those grows with it, so that they take little of the time.
constexpr Nanos kListingRestLeases = 4;
constexpr Nanos kListingRestNsPerFile = 2 * kMillisecond;
constexpr std::string_view kDraftEnding = ".partial";
constexpr std::string_view kBlankEnding = ".blank";
constexpr std::uint64_t kBlankBytes = 64;  // About what a name takes in a folder.

FileBytes file_with_no_blocks(const Segment& segment, std::size_t block_bytes) {
  std::optional file = SegmentFile::begin(segment, block_bytes, 0);
  if (!file) return {};
  file->finish();
  return file->bytes();
}

}  // namespace

std::string OwnDisk::name(const Segment& segment, bool is_blank) const {
  return name_of(replica_.map().cluster_id, segment).append(is_blank ? kBlankEnding : "");
}

// A process that has been replaced may not know it yet, and may have the same folder.
std::string OwnDisk::draft_name(const Segment& segment) const {
  return fmt::format("{}.{:x}{}", name(segment), replica_.options.entry.incarnation, kDraftEnding);
}

bool OwnDisk::is(const Segment& segment, Health health) const {
  const auto found = files_.find(segment);
  return found != files_.end() && found->second.health == health;
}

bool OwnDisk::keeps(const Segment& segment) const {
  return is(segment, Health::kSound) && files_.at(segment).listing <= synced_listing_;
}

std::optional<Segment> OwnDisk::after(const Segment& segment) const {
  const auto next = files_.upper_bound(segment);
  return next == files_.end() ? std::nullopt : std::optional(next->first);
}

void OwnDisk::write(const SegmentFile& file) {
  writes_[file.segment()] = file.blocks() == 0 ? FileBytes() : file.bytes();
}

bool OwnDisk::takes_writes() const {
  std::size_t bytes = 0;
  for (const auto& [segment, file] : writes_) bytes += file.size();
  return is_listed_ && are_names_synced() && writes_.size() < 2 * kBatchFiles &&
         bytes < 2 * kBatchBytes;
}

void OwnDisk::read(const Segment& segment, Nanos now,
                   std::function<void(DiskResult&, Nanos)> then) {
  const bool is_blank = has(segment) && files_.at(segment).is_blank;
  submit({{Kind::kRead, name(segment, is_blank)}},
         {now, [this, segment, is_blank, then = std::move(then)](DiskResult& result, Nanos later) {
            if (!result.is_missing) read_problem_ = result.error;
            if (!result.error.empty()) set(segment, Health::kBad);
            if (is_blank) {
              result.bytes =
                  file_with_no_blocks(segment, replica_.options.block_bytes_of(segment.region));
              if (result.bytes.size() == 0) result.error = "out of memory";
            }
            then(result, later);
          }});
}

void OwnDisk::note_check(const Segment& segment, bool is_sound) {
  if (!is_sound && !is(segment, Health::kBad)) ++damaged_files_;
  if (is_sound && is_unchecked(segment)) checked_bytes_ += files_.at(segment).bytes;
  set(segment, is_sound ? Health::kSound : Health::kBad);
}

// A bad file stays until a sound one replaces it, since some of its blocks may be the last copies.
void OwnDisk::set(const Segment& segment, Health health) {
  if (!has(segment) || is(segment, health)) return;
  File& file = files_.at(segment);
  const File before = file;
  file.health = health;
  recount(segment, before, file);
  on_change(&segment);
}

void OwnDisk::recount(const Segment& segment, const File& before, const File& after) {
  const std::size_t block_bytes = replica_.options.block_bytes_of(segment.region);
  const auto blocks_in = [&](const File& file) {
    return file.health == Health::kBad ? 0 : SegmentFile::blocks_in(file.bytes, block_bytes);
  };
  bytes_ += after.bytes - before.bytes;
  blocks_[segment.shard] += blocks_in(after) - blocks_in(before);
}

void OwnDisk::add(const Segment& segment, File file) {
  recount(segment, std::exchange(files_[segment], file), file);
  removals_.erase(name(segment, file.is_blank));
  failed_removals_.erase(name(segment, file.is_blank));
  if (replica_.map().is_deleted(segment.region)) remove(segment);
}

void OwnDisk::remove(const Segment& segment) {
  const auto file = files_.extract(segment);
  if (!file) return;
  recount(segment, file.mapped(), {});
  removals_.insert(name(segment, file.mapped().is_blank));
}

void OwnDisk::remove_regions(RegionId first, RegionId below) {
  writes_.erase(writes_.lower_bound({first}), writes_.lower_bound({below}));
  for (auto file = files_.lower_bound({first}); file != files_.end() && file->first.region < below;
       file = files_.lower_bound({first})) {
    remove(Segment(file->first));
  }
}

void OwnDisk::cancel_writes_if(const std::function<bool(const Segment&)>& is_unwanted) {
  absl::erase_if(writes_, [&](const auto& each) { return is_unwanted(each.first); });
}

void OwnDisk::submit(std::vector<DiskStep> steps, Job job) {
  jobs_[++last_job_] = std::move(job);
  replica_.options.storage->submit(last_job_, std::move(steps));
}

void OwnDisk::change(std::vector<DiskStep> steps, Nanos now,
                     std::function<void(DiskResult&, Nanos)> then) {
  is_changing_ = true;
  const auto conclude = [this, then = std::move(then)](DiskResult& result, Nanos later) {
    is_changing_ = false;
    next_look_ = later + replica_.options.timing.heartbeat_ns;
    if (result.was_disturbed && is_listed_) {
      is_disturbed_ = true;
      // The other program may be removing the whole folder, which a new file would prevent.
      next_change_ = later + replica_.options.timing.lease_ns;
    }
    then(result, later);
    if (result.folder == folder_ || !is_listed_) return;
    is_listed_ = false;
    listed_.clear();
    files_.clear();
    blocks_.clear();
    bytes_ = 0;
    on_change(nullptr);
  };
  submit(std::move(steps), {now, conclude});
}

bool OwnDisk::note_outcome(const DiskResult& result, Nanos now) {
  change_problem_ = result.error;
  if (result.error.empty()) return false;
  ++failures_;
  next_change_ = now + replica_.options.timing.lease_ns;
  return true;
}

// Whoever named the files that it finds may not have synced their names. A folder that has been
// deleted is made again only for a write, since the rest of its directory may be about to go too.
void OwnDisk::begin_syncing_names(Nanos now) {
  std::vector<DiskStep> steps{{Kind::kMakeFolder}, {Kind::kSyncFolder}};
  if (is_folder_made_) steps.erase(steps.begin());
  change(std::move(steps), now, [this](const DiskResult& result, Nanos later) {
    if (!result.is_missing && note_outcome(result, later)) return;
    is_folder_made_ = true;
    if (std::exchange(synced_listing_, listing_) < fruitful_listing_) on_change(nullptr);
  });
}

// It changes nothing, so a disk that can only be read still gives its files.
void OwnDisk::begin_listing(Nanos now) {
  change({{Kind::kList}}, now, [this](DiskResult& result, Nanos later) {
    next_listing_ = later + kListingRestLeases * replica_.options.timing.lease_ns +
                    std::ssize(result.files) * kListingRestNsPerFile;
    const bool has_no_folder = result.is_missing && result.folder == 0;
    if (!result.error.empty() && !has_no_folder) {
      note_outcome(result, later);
      next_listing_ = next_change_;
      return;
    }
    if (!is_listed_) folder_ = result.folder;
    is_relisting_ = std::exchange(is_disturbed_, result.was_disturbed);
    seen_files_ = 0;
    ++listing_;
    listed_ = std::move(result.files);
    take_listed();
  });
}

void OwnDisk::take_listed() {
  for (std::size_t count = 0; count < kNamesAtOnce && !listed_.empty(); ++count) {
    take_name(listed_.back().first, listed_.back().second);
    listed_.pop_back();
  }
  if (!listed_.empty()) return;
  forget_unlisted();
  is_relisting_ = false;
  // Until the first listing, no other server has taken its word for a loss.
  if (listing_ > 1 && fruitful_listing_ == listing_) ++finds_;
  if (!std::exchange(is_listed_, true)) on_change(nullptr);
}

// Files of another cluster are left alone, as are the drafts of a process that has started since.
void OwnDisk::take_name(const std::string& found, std::uint64_t bytes) {
  const std::uint64_t cluster_id = replica_.map().cluster_id;
  const bool is_blank = found.ends_with(kBlankEnding);
  const std::string stem = found.substr(0, found.size() - (is_blank ? kBlankEnding.size() : 0));
  if (const auto segment = segment_named(cluster_id, stem)) {
    const bool is_unwanted = removals_.contains(found) || failed_removals_.contains(found);
    const bool is_known = has(*segment) && (!is_blank || files_.at(*segment).is_blank);
    if (!is_known && !(is_listed_ && is_unwanted)) {
      add(*segment, {.bytes = is_blank ? kBlankBytes : bytes,
                     .listing = fruitful_listing_ = listing_,
                     .is_blank = is_blank});
    }
    const auto file = files_.find(*segment);
    if (file == files_.end() || file->second.is_blank != is_blank) return;
    file->second.seen_in = listing_;
    ++seen_files_;
    if (!is_blank && file->second.bytes != bytes && is(*segment, Health::kSound))
      set(*segment, Health::kUnchecked);
  } else if (!is_listed_ && found.ends_with(kDraftEnding) &&
             segment_named(cluster_id, found.substr(0, found.find('.')))) {
    removals_.insert(found);
  }
}

void OwnDisk::forget_unlisted() {
  if (seen_files_ == files_.size()) return;
  std::vector<Segment> gone;
  for (const auto& [segment, file] : files_) {
    if (file.seen_in != listing_) gone.push_back(segment);
  }
  for (const Segment& segment : gone) recount(segment, files_.extract(segment).mapped(), {});
  if (!gone.empty()) on_change(nullptr);
}

// They need no sync. A file that comes back is found to be needless again.
void OwnDisk::begin_removals(Nanos now) {
  std::vector<DiskStep> steps;
  while (steps.size() < kNamesAtOnce && !removals_.empty()) {
    steps.push_back({Kind::kRemove, removals_.extract(removals_.begin()).value()});
  }
  change(steps, now, [this, steps](const DiskResult& result, Nanos /*later*/) {
    if (result.error.empty()) return;
    removal_problem_ = result.error;
    for (const DiskStep& step : steps) failed_removals_.insert(step.name);
  });
}

void OwnDisk::retry_removal(Nanos now) {
  const auto next = failed_removals_.upper_bound(last_retried_);
  last_retried_ = *(next == failed_removals_.end() ? failed_removals_.begin() : next);
  change({{Kind::kRemove, last_retried_}}, now, [this](const DiskResult& result, Nanos later) {
    if (result.error.empty()) {
      failed_removals_.erase(last_retried_);
    } else {
      next_retry_ = later + replica_.options.timing.lease_ns;
    }
  });
}

// A blank file can't be torn, and so needs no draft.
void OwnDisk::begin_writes(Nanos now) {
  std::vector<std::pair<Segment, File>> batch;
  std::vector<Segment> drafts;
  std::vector<DiskStep> steps;
  if (folder_ == 0) steps.push_back({Kind::kMakeFolder});
  for (std::size_t total = 0; const auto& [segment, bytes] : writes_) {
    if (bytes.size() == 0) {
      batch.emplace_back(segment, File{kBlankBytes, Health::kSound, 0, true});
      steps.push_back({Kind::kMakeBlank, name(segment, true)});
    } else {
      batch.emplace_back(drafts.emplace_back(segment), File{bytes.size(), Health::kSound});
      steps.push_back({.kind = Kind::kWrite, .name = draft_name(segment), .bytes = bytes});
    }
    total += bytes.size();
    if (total >= kBatchBytes || batch.size() == kBatchFiles) break;
  }
  for (const Segment& segment : drafts) steps.push_back({Kind::kSync, draft_name(segment)});
  for (const Segment& segment : drafts) {
    steps.push_back({Kind::kRename, draft_name(segment), name(segment)});
  }
  steps.push_back({Kind::kSyncFolder});
  change(std::move(steps), now, [this, batch](const DiskResult& result, Nanos later) {
    const bool has_failed = note_outcome(result, later);
    for (const auto& [segment, file] : batch) end_write(segment, file, has_failed);
  });
}

void OwnDisk::end_write(const Segment& segment, const File& file, bool has_failed) {
  if (has_failed) {
    removals_.insert(draft_name(segment));
    if (!has(segment)) removals_.insert(name(segment, file.is_blank));
    return;
  }
  if (has(segment)) read_problem_.clear();
  writes_.erase(segment);
  written_bytes_ += file.bytes;
  add(segment, file);
  on_change(&segment);
}

void OwnDisk::advance(Nanos now) {
  if (!jobs_.empty() && now >= next_poll_) {
    next_poll_ = now + replica_.options.timing.retry_ns / kPollsPerRetry;
    for (DiskResult& result : replica_.options.storage->take_results()) {
      jobs_.extract(result.job).mapped().then(result, now);
    }
  }
  if (!listed_.empty()) return take_listed();
  if (is_changing_ || now < next_change_) return;
  if (last_job_ == 0) return begin_syncing_names(now);  // That makes the folder.
  if (!is_listed_ || is_disturbed_) return begin_listing(now);
  if (!removals_.empty()) return begin_removals(now);
  if (!failed_removals_.empty() && now >= next_retry_) return retry_removal(now);
  if (!are_names_synced()) return begin_syncing_names(now);
  if (!writes_.empty()) return begin_writes(now);
  if (now >= next_listing_) return begin_listing(now);
  change_problem_.clear();
  if (now >= next_look_) change({}, now, [](const DiskResult& /*result*/, Nanos /*later*/) {});
}

Nanos OwnDisk::next_due() const {
  if (!listed_.empty()) return 0;
  const Nanos poll = jobs_.empty() ? kNever : next_poll_;
  if (is_changing_) return poll;
  const bool has_work =
      !is_listed_ || is_disturbed_ || !removals_.empty() || !are_names_synced() || !writes_.empty();
  const Nanos chore =
      std::min({next_look_, next_listing_, failed_removals_.empty() ? kNever : next_retry_});
  return std::min(poll, std::max(next_change_, has_work ? 0 : chore));
}

Nanos OwnDisk::waited_ns(Nanos now) const {
  return jobs_.empty() ? 0 : now - jobs_.begin()->second.began_at;
}

bool OwnDisk::is_slow(Nanos now) const {
  return waited_ns(now) >= replica_.options.timing.lease_ns;
}

bool OwnDisk::is_hung(Nanos now) const {
  return waited_ns(now) >= kSlowLeases * replica_.options.timing.lease_ns;
}

bool OwnDisk::is_failing(Nanos now) const { return !change_problem_.empty() || is_hung(now); }

void OwnDisk::add_to(DiskReport& report, Nanos now) const {
  report.is_listed = is_listed_;
  if (is_in_doubt()) report.kept_below = 0;
  report.state.finds = finds_;
  report.kept_bytes = bytes_;
  report.checked_bytes = checked_bytes_;
  report.written_bytes = written_bytes_;
  report.failures = failures_;
  report.damaged_files = damaged_files_;
  report.problem = change_problem_.empty() ? read_problem_ : change_problem_;
  if (report.problem.empty() && !failed_removals_.empty()) report.problem = removal_problem_;
  if (is_hung(now)) {
    report.problem =
        fmt::format("it is slow: one request has taken {} s", waited_ns(now) / kSecond);
  }
}

}  // namespace ff
