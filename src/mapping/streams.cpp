#include "mapping/streams.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <numeric>

namespace ff::paging {
namespace {

constexpr std::int64_t kPage = kBlockBytes;
constexpr std::size_t kMaxStreams = 64;
constexpr std::size_t kMaxStrays = 32;
constexpr std::int64_t kMaxGapPages = 3;  // Between faults that count as neighbours.
constexpr std::size_t kLeastChunk = 2;
constexpr std::size_t kFirstChunk = 32;  // If every stream lately has been proven.
constexpr double kOutcomesRemembered = 16;
constexpr std::size_t kCommonStepFaults = 3;
constexpr std::int64_t kMostSteps = 64;  // From the first of those to the last.
constexpr std::uint32_t kPageStartBytes = 256;
constexpr std::size_t kMaxChunk = 256;
constexpr std::size_t kSlack = 8;  // A fault so far beyond the front still belongs to the stream.
constexpr std::size_t kSkipPerPage = 64;
constexpr std::size_t kLongestSkip = 512;  // Over pages that need no fetch.
// Random reads reach any marker sooner or later, so it counts only within so many faults, and so
// many more for each page of its chunk.
constexpr std::uint64_t kLeastPatienceFaults = 64;
constexpr std::uint64_t kPatienceFaults = 4;
constexpr std::uint64_t kActiveFaults = 64;
constexpr std::size_t kHeadPart = 4;  // The trigger is in this part of its chunk.
constexpr std::size_t kProbeOdds = 4;

std::int64_t position_of(const Fault& fault) { return fault.page * kPage + fault.offset; }

class Line final : public Course {
 public:
  Line(std::int64_t position, std::int64_t step_bytes, PageIndex pages)
      : position_(position), step_bytes_(step_bytes), pages_(pages) {}

  std::optional<PageIndex> next() override {
    position_ += step_bytes_;
    if (position_ < 0 || position_ / kPage >= pages_) return std::nullopt;
    return position_ / kPage;
  }

 private:
  std::int64_t position_;
  std::int64_t step_bytes_;
  PageIndex pages_;
};

}  // namespace

std::unique_ptr<Course> Streams::line(const Fault& from, std::int64_t step_bytes) const {
  return std::make_unique<Line>(position_of(from), step_bytes, pages_);
}

bool Streams::on_fault(const Fault& fault, bool fetched, const Residency& residency, Plan& plan) {
  ++faults_;
  streams_.remove_if([&](const Stream& stream) {
    const bool is_over =
        faults_ - stream.last_fault > kLeastPatienceFaults + kPatienceFaults * stream.chunk_pages;
    if (is_over && !stream.is_proven) note_outcome(false);
    return is_over;
  });
  for (auto stream = streams_.begin(); stream != streams_.end(); ++stream) {
    const auto found = std::ranges::find(stream->path, fault.page);
    if (found == stream->path.end()) continue;
    if (!resume(*stream, found - stream->path.begin(), fetched, residency, plan)) continue;
    streams_.splice(streams_.begin(), streams_, stream);
    return true;
  }

  if (widen_for(fault)) return true;
  std::optional<std::int64_t> step = find_common_step(fault);
  if (!step) step = find_step(fault);
  if (step) {
    follow(line(fault, *step), residency, plan);
  } else {
    strays_.push_front(position_of(fault));
    if (strays_.size() > kMaxStrays) strays_.pop_back();
  }
  return step.has_value();
}

bool Streams::widen_for(const Fault& fault) {
  return fault.offset < kPageStartBytes && std::ranges::any_of(streams_, [&](Stream& stream) {
           return std::ranges::count(stream.path, fault.page - 1) != 0 && stream.course->widen();
         });
}

// A walk down a column faults only in the rows whose pages are missing.
std::optional<std::int64_t> Streams::find_common_step(const Fault& fault) const {
  if (strays_.size() < kCommonStepFaults) return std::nullopt;
  std::int64_t later = position_of(fault);
  const std::int64_t sign = later > strays_.front() ? 1 : -1;
  std::int64_t step = 0;
  for (std::size_t i = 0; i < kCommonStepFaults; later = strays_[i++]) {
    const std::int64_t gap = (later - strays_[i]) * sign;
    if (gap <= 0) return std::nullopt;
    step = std::gcd(step, gap);
  }
  const std::int64_t whole = (position_of(fault) - later) * sign;
  if (step <= kPage || whole / step > kMostSteps) return std::nullopt;
  return step * sign;
}

// Three faults make a course: near neighbours in order, or any that are evenly spaced to the byte.
std::optional<std::int64_t> Streams::find_step(const Fault& fault) const {
  const std::int64_t third = position_of(fault);
  for (auto second = strays_.begin(); second != strays_.end(); ++second) {
    const std::int64_t gap = third / kPage - *second / kPage;
    if (gap == 0) continue;
    const std::int64_t sign = gap > 0 ? 1 : -1;
    for (auto first = second + 1; first != strays_.end(); ++first) {
      if (third - *second == *second - *first && (third - *second) * sign > kPage) {
        return third - *second;
      }
      const std::int64_t earlier = (*second / kPage - *first / kPage) * sign;
      if (gap * sign <= kMaxGapPages && earlier > 0 && earlier <= kMaxGapPages) return sign * kPage;
    }
  }
  return std::nullopt;
}

void Streams::follow(std::unique_ptr<Course> course, const Residency& residency, Plan& plan) {
  if (streams_.size() == kMaxStreams) streams_.pop_back();
  Stream& stream = streams_.emplace_front();
  stream.course = std::move(course);
  stream.chunk_pages = std::max(kLeastChunk, static_cast<std::size_t>(kFirstChunk * proven_part_ *
                                                                      proven_part_ * proven_part_));
  fetch_chunk(stream, residency, plan);
}

// False if the fault says nothing for the stream.
bool Streams::resume(Stream& stream, std::size_t position, bool fetched, const Residency& residency,
                     Plan& plan) {
  const bool is_beyond = position >= stream.front;
  if (position != stream.trigger && !is_beyond) return fetched;
  if (position == stream.trigger) {
    stream.chunk_pages *= 2;
    if (!std::exchange(stream.is_proven, true)) note_outcome(true);
  } else if (stream.is_proven) {
    stream.chunk_pages = std::max(stream.chunk_pages / 2, kLeastChunk);
  } else {
    return false;
  }
  const std::size_t passed = position - std::min(position, kSlack);
  stream.path.erase(stream.path.begin(), stream.path.begin() + static_cast<std::ptrdiff_t>(passed));
  stream.front = std::max(stream.front, position + 1) - passed;
  fetch_chunk(stream, residency, plan);
  return true;
}

void Streams::note_outcome(bool is_proven) {
  proven_part_ += ((is_proven ? 1 : 0) - proven_part_) / kOutcomesRemembered;
}

// Each stream has up to two chunks that it has not read, and they share a third of local memory.
std::size_t Streams::largest_chunk() const {
  const auto active = std::ranges::count_if(
      streams_, [&](const Stream& stream) { return faults_ - stream.last_fault < kActiveFaults; });
  return std::clamp(local_pages_ / (6 * active), kSlack, kMaxChunk);
}

// False if the course ends before the path has this length.
bool Streams::reach(Stream& stream, std::size_t length) {
  while (stream.path.size() < length) {
    const std::optional<PageIndex> page = stream.course->next();
    if (!page) return false;
    stream.path.push_back(*page);
  }
  return true;
}

void Streams::fetch_chunk(Stream& stream, const Residency& residency, Plan& plan) {
  stream.last_fault = faults_;
  stream.chunk_pages = std::min(stream.chunk_pages, largest_chunk());
  std::vector<std::size_t> positions;
  absl::flat_hash_set<PageIndex> taken;
  const std::size_t end = stream.front + std::min(kSkipPerPage * stream.chunk_pages, kLongestSkip);
  for (; positions.size() < stream.chunk_pages && stream.front < end &&
         reach(stream, stream.front + 1);
       ++stream.front) {
    const PageIndex page = stream.path[stream.front];
    if (page < pages_ && !residency.contains({kPagesRegion, page}) && taken.insert(page).second) {
      positions.push_back(stream.front);
      plan.push_back({page});
    }
  }
  reach(stream, stream.front + kSlack);
  stream.trigger = stream.front;
  if (positions.empty()) return;

  const std::span chunk = std::span(plan).last(positions.size());
  const std::size_t head = (chunk.size() - 1) / kHeadPart + 1;
  const std::size_t trigger = random_() % head;
  stream.trigger = positions[trigger];
  chunk[trigger].stands_for = head;
  // The rest is sampled less often, since its marker costs a fault and brings nothing.
  if (const std::size_t rest = chunk.size() - head; rest != 0 && random_() % kProbeOdds == 0) {
    chunk[head + random_() % rest].stands_for = rest * kProbeOdds;
  }
}

}  // namespace ff::paging
