// Fetches far ahead of programs that are following a course through their pages. Pure policy.
//
// A predictor weighs each block against a miss. A pager must also count faults, which cost as much
// as ten pages each even when the page is at hand. So a stream is fetched in chunks that grow, with
// one marker near the start of each, and a fault on that marker brings the next chunk.
#pragma once

#include <deque>
#include <list>
#include <optional>
#include <random>

#include "mapping/plan.h"

namespace ff::paging {

// The pages that a program will touch, if it goes on as it has.
class Course {
 public:
  virtual ~Course() = default;
  // Empty at the end.
  virtual std::optional<PageIndex> next() = 0;
  // The program has run over the end of one of its pages. False if that says nothing about it.
  virtual bool widen() { return false; }
};

class Streams {
 public:
  // The process has `pages` pages, and `local_pages` of them fit in local memory.
  Streams(PageIndex pages, std::size_t local_pages) : pages_(pages), local_pages_(local_pages) {}

  // For each fault on a page that is in far memory, or is being `fetched` from there. Returns
  // whether a stream, old or new, accounts for it. `residency` holds the pages that need no fetch.
  bool on_fault(const Fault& fault, bool fetched, const Residency& residency, Plan& plan);
  // Starts a stream that somebody else has noticed.
  void follow(std::unique_ptr<Course> course, const Residency& residency, Plan& plan);
  // The course from a fault on, in steps of so many bytes.
  [[nodiscard]] std::unique_ptr<Course> line(const Fault& from, std::int64_t step_bytes) const;
  // In bytes, where the last faults were that no stream accounted for, the latest first.
  [[nodiscard]] const std::deque<std::int64_t>& strays() const { return strays_; }

 private:
  struct Stream {
    std::unique_ptr<Course> course;
    std::deque<PageIndex> path;  // From where the program was last seen.
    std::size_t front = 0;       // So much of the path has been fetched.
    std::size_t trigger = 0;     // Where on the path the newest chunk's first marker is.
    std::size_t chunk_pages = 0;
    std::uint64_t last_fault = 0;
    bool is_proven = false;  // The program has come to one of its triggers.
  };

  bool resume(Stream& stream, std::size_t position, bool fetched, const Residency& residency,
              Plan& plan);
  void fetch_chunk(Stream& stream, const Residency& residency, Plan& plan);
  void note_outcome(bool is_proven);
  static bool reach(Stream& stream, std::size_t length);
  [[nodiscard]] std::size_t largest_chunk() const;
  [[nodiscard]] std::optional<std::int64_t> find_step(const Fault& fault) const;
  [[nodiscard]] std::optional<std::int64_t> find_common_step(const Fault& fault) const;
  bool widen_for(const Fault& fault);

  PageIndex pages_;
  std::size_t local_pages_;
  std::list<Stream> streams_;  // The most lately used first.
  std::deque<std::int64_t> strays_;
  std::uint64_t faults_ = 0;
  double proven_part_ = 0.75;  // Of the last few streams.
  std::minstd_rand random_;
};

}  // namespace ff::paging
