#include "sim/disk.h"

#include "sim/chance.h"

namespace ff::sim {

void Disk::submit(std::uint64_t job, std::vector<DiskStep> steps) {
  jobs_.push_back(
      {{job}, std::move(steps), 0, host_.now() + static_cast<Nanos>(random_.between(1, step_ns))});
}

std::vector<DiskResult> Disk::take_results() {
  catch_up();
  return std::exchange(results_, {});
}

void Disk::catch_up() {
  if (is_hung) return;
  jobs_.remove_if([this](Job& job) {
    for (; job.next_at <= host_.now();
         job.next_at += static_cast<Nanos>(random_.between(1, step_ns))) {
      if (job.taken == job.steps.size() || !job.result.error.empty()) {
        job.result.folder = identity_;
        if (job.steps.empty() || job.steps.front().kind != DiskStep::Kind::kRead)
          job.result.was_disturbed = std::exchange(is_disturbed_, false);
        results_.push_back(std::move(job.result));
        return true;
      }
      take(job.steps[job.taken++], job.result);
    }
    return false;
  });
}

void Disk::take(const DiskStep& step, DiskResult& result) {
  using Kind = DiskStep::Kind;
  const bool needs_file =
      step.kind == Kind::kSync || step.kind == Kind::kRename || step.kind == Kind::kRead;
  result.is_missing = !is_failing && needs_file && !folder_.contains(step.name);
  if (is_failing || result.is_missing) {
    result.error = is_failing ? "Input/output error" : "No such file or directory";
    return;
  }
  if ((is_read_only && step.kind != Kind::kRead && step.kind != Kind::kList) ||
      (step.kind == Kind::kRemove && step.name == immutable)) {
    result.error = is_read_only ? "Read-only file system" : "Operation not permitted";
    return;
  }
  switch (step.kind) {
    case Kind::kWrite: {
      const std::size_t room = capacity_bytes - std::min(capacity_bytes, used_bytes());
      const Bytes bytes = step.bytes.span().first(std::min(room, step.bytes.size()));
      folder_[step.name] = std::make_shared<File>(File{{bytes.begin(), bytes.end()}});
      if (bytes.size() < step.bytes.size()) result.error = "No space left on device";
      return;
    }
    case Kind::kMakeBlank:
      bytes_of(step.name);
      return;
    case Kind::kSync:
      folder_[step.name]->is_synced = true;
      return;
    case Kind::kRename:
      folder_[step.new_name] = folder_.extract(step.name).mapped();
      return;
    case Kind::kRemove:
      folder_.erase(step.name);
      return;
    case Kind::kMakeFolder:
      return;
    case Kind::kSyncFolder:
      synced_folder_ = folder_;
      return;
    case Kind::kRead:
      result.bytes = FileBytes(folder_[step.name]->bytes.size());
      std::ranges::copy(folder_[step.name]->bytes, result.bytes.span().begin());
      return;
    case Kind::kList:
      for (const auto& [name, file] : folder_) result.files.emplace_back(name, file->bytes.size());
      return;
  }
}

void Disk::drop_jobs() {
  catch_up();
  jobs_.clear();
  results_.clear();
}

void Disk::lose_power() {
  drop_jobs();
  std::erase_if(synced_folder_, [&](const auto& old) {
    return !folder_.contains(old.first) && one_in(random_, 2);
  });
  for (const auto& [name, file] : folder_) {
    if (one_in(random_, 2)) synced_folder_[name] = file;
  }
  folder_ = synced_folder_;
  for (const auto& [name, file] : folder_) {
    if (std::exchange(file->is_synced, true) || one_in(random_, 4)) continue;
    const std::size_t size = file->bytes.size();
    file->bytes.resize(random_.below(size + 1));
    if (one_in(random_, 2)) file->bytes.resize(size);
  }
}

void Disk::replace() {
  folder_.clear();
  synced_folder_.clear();
  ++identity_;
}

void Disk::remove_files() {
  catch_up();
  folder_.clear();
  synced_folder_.clear();
  is_disturbed_ = true;
}

void Disk::rot() {
  for (const auto& [name, file] : folder_) {
    if (!file->bytes.empty()) file->bytes[random_.below(file->bytes.size())] ^= std::byte{4};
  }
}

std::vector<std::byte>& Disk::bytes_of(const std::string& name) {
  return folder_.try_emplace(name, std::make_shared<File>(File{.is_synced = true}))
      .first->second->bytes;
}

std::vector<std::string> Disk::names() const {
  std::vector<std::string> all;
  all.reserve(folder_.size());
  for (const auto& [name, file] : folder_) all.push_back(name);
  return all;
}

std::size_t Disk::used_bytes() const {
  std::size_t bytes = 0;
  for (const auto& [name, file] : folder_) bytes += file->bytes.size();
  return bytes;
}

}  // namespace ff::sim
