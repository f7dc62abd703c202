#include "mount/file_attributes.h"

#include <absl/time/time.h>

#include <algorithm>
#include <chrono>
#include <random>

namespace ff::mount {
namespace {

// Each comparison also counts as this many names, so that those of a small folder end too.
constexpr std::size_t kNamesPerCall = 300;
constexpr std::size_t kMostComparedNames = 10'000;

// Numbers begin at random, so that one tells a descriptor from those of other filesystems. They
// stay exact in programs that keep them as doubles.
std::uint64_t random_number() {
  std::random_device random;
  return std::uniform_int_distribution<std::uint64_t>(1ULL << 48, 1ULL << 52)(random);
}

}  // namespace

timespec as_timespec(std::int64_t time_ns) {
  return absl::ToTimespec(absl::FromUnixNanos(time_ns));
}

std::int64_t as_ns(const timespec& time) {
  return std::min(absl::ToUnixNanos(absl::TimeFromTimespec(time)), INT64_MAX - 1);
}

std::int64_t now_ns() {
  return std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count();
}

FileAttributes::FileAttributes() : last_number_(random_number()) {}

FileAttributes::Stamp FileAttributes::new_stamp() { return {new_number(), now_ns()}; }

FileAttributes::Stamp& FileAttributes::record_of(std::uint64_t version_id) {
  return versions_.at(version_id, [&] { return new_stamp(); });
}

FileAttributes::Folder& FileAttributes::record_of(const std::string& folder) {
  return folders_.at(folder, [&] { return Folder{new_stamp()}; });
}

std::uint64_t FileAttributes::number_of(std::uint64_t version_id) {
  return record_of(version_id).number;
}

timespec FileAttributes::time_of(std::uint64_t version_id, std::int64_t published_at) {
  std::int64_t& time_ns = record_of(version_id).time_ns;
  if (published_at != 0) time_ns = std::min(time_ns, published_at);
  return as_timespec(time_ns);
}

std::uint64_t FileAttributes::number_of(const std::string& folder) {
  return record_of(folder).number;
}

timespec FileAttributes::time_of(const std::string& folder) {
  return as_timespec(record_of(folder).time_ns);
}

std::optional<std::uint64_t> FileAttributes::digest_of(const std::string& folder) {
  return record_of(folder).digest;
}

void FileAttributes::note_listing(const std::string& folder, std::uint64_t digest) {
  if (digest_of(folder).value_or(digest) != digest) note_change(folder);
  record_of(folder).digest = digest;
  record_of(folder).compared_names = 0;
}

void FileAttributes::note_comparison(const std::string& folder, std::size_t names) {
  record_of(folder).compared_names += kNamesPerCall + names;
}

void FileAttributes::note_lookup_in(const std::string& folder) {
  if (record_of(folder).compared_names >= kMostComparedNames) note_change(folder);
}

void FileAttributes::note_change(const std::string& folder) {
  Folder& record = record_of(folder);
  record.time_ns = now_ns();
  record.digest.reset();
  record.compared_names = 0;
}

void FileAttributes::forget_within(const std::string& folder) {
  folders_.erase_keys_if([&](const std::string& path) { return path.starts_with(folder); });
}

}  // namespace ff::mount
