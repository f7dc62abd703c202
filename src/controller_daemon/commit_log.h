// The latest commits, as etcd keeps them beside the records.
//
// etcd can say what has changed only by reading all that it has, and not at all what was erased. So
// each commit also stores its edit under its number, and the other controllers follow those.
#pragma once

#include <deque>

#include "controller/catalog.h"
#include "controller_daemon/etcd_client.h"

namespace ff {

// An announcement's *guard*: a copy of its head, which whatever rewrites the head deletes. The next
// commit depends on the copy, so deleting that voids it. Like the log, it is not a record.
constexpr const char* kGuardKey = "~next";

// It follows every record's key.
inline constexpr const char* kLogPrefix = "~log/";

class CommitLog {
 public:
  // Adds the entry of this commit to what it writes. Returns the old entries to erase with it.
  EtcdClient::Range append(std::uint64_t sequence, const Edit& edit, Edit& writes) const;
  // After each commit, whoever made it.
  void note(const Edit& edit);

 private:
  std::deque<std::size_t> sizes_;  // Of the last entries that are kept.
  std::size_t bytes_ = 0;
  bool is_full_ = false;
};

// The commits that have followed a known one.
class LogReader {
 public:
  LogReader(EtcdClient& etcd, std::uint64_t known) : etcd_(etcd), known_(known) {}

  // Reads on to the present head. False, and at once, if that is as expected.
  bool read_unless(const std::optional<EtcdClient::Expectation>& expected);

  [[nodiscard]] const std::optional<std::string>& head() const { return head_; }
  // Whether `edits` has one for each commit up to that head.
  [[nodiscard]] bool is_whole() const { return is_whole_; }
  // A large record other than a region's changes only with the last of them.
  [[nodiscard]] const std::vector<Edit>& edits() const { return edits_; }

 private:
  EtcdClient& etcd_;
  const std::uint64_t known_;
  std::optional<std::string> head_;
  std::vector<Edit> edits_;
  bool is_whole_ = false;
};

}  // namespace ff
