// In which term each hidden region that has outlived a start of the agent was last written.
//
// A restore takes etcd and the agent's folder back, and the writer may have ended. So the notes are
// kept in the host's shared memory, which no backup has, and which lasts as long as any program.
#pragma once

#include <filesystem>
#include <mutex>
#include <span>

#include "base/file_descriptor.h"
#include "runtime/catalog_client.h"

namespace ff {

// Thread-safe. If the notes can't be read or kept it logs that, and knows only of this start.
class WriteNotes {
 public:
  enum class Verdict : std::uint8_t {
    kUnknown,     // No start has opened it but the one that made it, or the notes are lost.
    kWhole,       // The cluster has every write.
    kRolledBack,  // A restore has undone some.
  };

  // A start that finds over twice as many keeps the newest, and those of regions that it covers.
  static constexpr std::size_t kKeptNotes = 65'536;

  // Those of all the agents that have had this folder.
  static std::vector<std::filesystem::path> files_of(const std::filesystem::path& directory);
  // Deletes them, unless a program lives that a restore could give old bytes. No agent may run.
  static void erase(const std::filesystem::path& directory);

  // `start` must outlast it.
  WriteNotes(const std::filesystem::path& directory, const Registration& start);

  // Whether it was private or unpublished at this start. No other can be hidden in a backup.
  [[nodiscard]] bool covers(FullRegionId region) const;
  [[nodiscard]] Verdict verdict(FullRegionId region) const;
  // These two do nothing to a region that is not covered. The second comes before the write.
  void note_opening(FullRegionId region);
  void note_write(FullRegionId region);

 private:
  struct Note {
    FullRegionId region = 0;
    Term written_in;  // Zeros if it has only been opened.
  };

  void open_file(int flags);
  void shorten(std::span<const Note> newest);
  void add(const Note& note);

  const Registration& start_;
  const std::string name_;

  mutable std::mutex mutex_;
  FileDescriptor file_;
  std::map<FullRegionId, Term> latest_;
};

}  // namespace ff
