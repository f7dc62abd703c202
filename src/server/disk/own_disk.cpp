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
constexpr std::string_view kDraftEnding = ".partial";

}  // namespace

std::string OwnDisk::name(const Segment& segment) const {
  return name_of(replica_.map().cluster_id, segment);
}

// A process that has been replaced may not know it yet, and may have the same folder.
std::string OwnDisk::draft_name(const Segment& segment) const {
  return fmt::format("{}.{:x}{}", name(segment), replica_.options.entry.incarnation, kDraftEnding);
}

bool OwnDisk::is(const Segment& segment, Health health) const {
  const auto found = files_.find(segment);
  return found != files_.end() && found->second.health == health;
}

std::optional<Segment> OwnDisk::after(const Segment& segment) const {
  const auto next = files_.upper_bound(segment);
  return next == files_.end() ? std::nullopt : std::optional(next->first);
}

void OwnDisk::write(const SegmentFile& file) { writes_[file.segment()] = file.bytes(); }

bool OwnDisk::takes_writes() const {
  std::size_t bytes = 0;
  for (const auto& [segment, file] : writes_) bytes += file.size();
  return is_listed_ && writes_.size() < 2 * kBatchFiles && bytes < 2 * kBatchBytes;
}

void OwnDisk::read(const Segment& segment, Nanos now,
                   std::function<void(DiskResult&, Nanos)> then) {
  submit({{Kind::kRead, name(segment)}},
         {now, [this, segment, then = std::move(then)](DiskResult& result, Nanos later) {
            if (!result.is_missing) read_problem_ = result.error;
            if (!result.error.empty()) set(segment, Health::kBad);
            then(result, later);
          }});
}

void OwnDisk::note_check(const Segment& segment, bool is_sound) {
  if (!is_sound && !is(segment, Health::kBad)) ++damaged_files_;
  set(segment, is_sound ? Health::kSound : Health::kBad);
}

// A bad file stays until a sound one replaces it, since some of its blocks may be the last copies.
void OwnDisk::set(const Segment& segment, Health health) {
  if (has(segment) && std::exchange(files_[segment].health, health) != health) on_change(&segment);
}

void OwnDisk::add(const Segment& segment, File file) {
  bytes_ += file.bytes - std::exchange(files_[segment], file).bytes;
  removals_.erase(name(segment));
  if (replica_.map().is_deleted(segment.region)) remove(segment);
}

void OwnDisk::remove(const Segment& segment) {
  const auto file = files_.extract(segment);
  if (!file) return;
  bytes_ -= file.mapped().bytes;
  removals_.insert(name(segment));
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
                     std::function<void(DiskResult&)> then) {
  is_changing_ = true;
  submit(std::move(steps), {now, [this, then = std::move(then)](DiskResult& result, Nanos later) {
                              const Nanos lease_ns = replica_.options.timing.lease_ns;
                              is_changing_ = false;
                              next_look_ = later + 2 * lease_ns;
                              if (!result.error.empty()) {
                                change_problem_ = result.error;
                                ++failures_;
                                next_change_ = later + lease_ns;
                              }
                              then(result);
                              if (result.folder == folder_ || !is_listed_) return;
                              is_listed_ = false;
                              files_.clear();
                              bytes_ = 0;
                              on_change(nullptr);
                            }});
}

// A process that was killed may have named files, and not synced their names. A folder that has
// been deleted is made again only for a write, since the rest of its directory may be about to go
// too.
void OwnDisk::begin_listing(Nanos now) {
  std::vector<DiskStep> steps{{Kind::kMakeFolder}, {Kind::kSyncFolder}, {Kind::kList}};
  if (folder_) steps.erase(steps.begin());
  change(std::move(steps), now, [this](DiskResult& result) {
    if (!result.error.empty() && !result.is_missing) return;
    change_problem_.clear();
    folder_ = result.folder;
    listed_ = std::move(result.files);
    take_listed();
  });
}

// Files of another cluster are left alone.
void OwnDisk::take_listed() {
  for (std::size_t count = 0; count < kNamesAtOnce && !listed_.empty(); ++count) {
    const auto& [found, bytes] = listed_.back();
    if (const auto segment = segment_named(replica_.map().cluster_id, found))
      add(*segment, {bytes});
    if (found.ends_with(kDraftEnding) &&
        segment_named(replica_.map().cluster_id, found.substr(0, found.find('.')))) {
      removals_.insert(found);
    }
    listed_.pop_back();
  }
  is_listed_ = listed_.empty();
  if (is_listed_) on_change(nullptr);
}

// They need no sync. A file that comes back is found to be needless again.
void OwnDisk::begin_removals(Nanos now) {
  std::vector<DiskStep> steps;
  while (steps.size() < kNamesAtOnce && !removals_.empty()) {
    steps.push_back({Kind::kRemove, removals_.extract(removals_.begin()).value()});
  }
  change(steps, now, [this, steps](const DiskResult& result) {
    if (result.error.empty()) return;
    for (const DiskStep& step : steps) removals_.insert(step.name);
  });
}

void OwnDisk::begin_writes(Nanos now) {
  std::vector<std::pair<Segment, std::size_t>> batch;
  std::vector<DiskStep> steps;
  if (folder_ == 0) steps.push_back({Kind::kMakeFolder});
  for (std::size_t total = 0; const auto& [segment, bytes] : writes_) {
    batch.emplace_back(segment, bytes.size());
    steps.push_back({.kind = Kind::kWrite, .name = draft_name(segment), .bytes = bytes});
    total += bytes.size();
    if (total >= kBatchBytes || batch.size() == kBatchFiles) break;
  }
  for (const auto& [segment, bytes] : batch) steps.push_back({Kind::kSync, draft_name(segment)});
  for (const auto& [segment, bytes] : batch) {
    steps.push_back({Kind::kRename, draft_name(segment), name(segment)});
  }
  steps.push_back({Kind::kSyncFolder});
  change(std::move(steps), now, [this, batch](const DiskResult& result) {
    change_problem_ = result.error;
    for (const auto& [segment, bytes] : batch) {
      if (!result.error.empty()) {
        removals_.insert(draft_name(segment));
        if (!has(segment)) removals_.insert(name(segment));
        continue;
      }
      if (has(segment)) read_problem_.clear();
      writes_.erase(segment);
      written_bytes_ += bytes;
      add(segment, {bytes, Health::kSound});
      on_change(&segment);
    }
  });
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
  if (!is_listed_) return begin_listing(now);
  if (!removals_.empty()) return begin_removals(now);
  if (!writes_.empty()) return begin_writes(now);
  change_problem_.clear();
  if (now >= next_look_) change({}, now, [](const DiskResult& /*result*/) {});
}

Nanos OwnDisk::next_due() const {
  if (!listed_.empty()) return 0;
  const Nanos poll = jobs_.empty() ? kNever : next_poll_;
  if (is_changing_) return poll;
  const bool has_work = !is_listed_ || !removals_.empty() || !writes_.empty();
  return std::min(poll, has_work ? next_change_ : next_look_);
}

bool OwnDisk::is_slow(Nanos now) const {
  return !jobs_.empty() && now - jobs_.begin()->second.began_at >= replica_.options.timing.lease_ns;
}

void OwnDisk::add_to(DiskReport& report, Nanos now) const {
  report.kept_bytes = bytes_;
  report.written_bytes = written_bytes_;
  report.failures = failures_;
  report.damaged_files = damaged_files_;
  report.problem = change_problem_.empty() ? read_problem_ : change_problem_;
  const Nanos waited_ns = jobs_.empty() ? 0 : now - jobs_.begin()->second.began_at;
  if (waited_ns >= kSlowLeases * replica_.options.timing.lease_ns) {
    report.problem = fmt::format("it is slow: one request has taken {} s", waited_ns / kSecond);
  }
}

}  // namespace ff
