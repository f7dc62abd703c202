// What is added to the end of a save when a server loads it and stops before it has joined.
//
// The controller may have admitted that incarnation all the same, and the map then names it as the
// holder of this data. So the save says who held it, wherever it is copied to. Appending needs no
// room for a second save, works for every format, and can't harm what is already there.
#pragma once

#include <cstdint>
#include <filesystem>
#include <iosfwd>
#include <span>
#include <vector>

namespace ff {

class Trailers {
 public:
  // Passes over damaged ones. Throws FF_UNAVAILABLE if the stream can't be read.
  explicit Trailers(std::istream& save);

  // Where the save itself ends.
  [[nodiscard]] std::uint64_t start() const { return start_; }
  // Adds the incarnations that held the data of `saved`, and that the list lacks.
  void add_to(std::vector<std::uint64_t>& unjoined, std::uint64_t saved) const;

  // Returns once they are on the disk, or false if the file may not be written. Throws
  // FF_WRITE_UNKNOWN if any may be in place, and another status if none is.
  static bool append(const std::filesystem::path& file, std::uint64_t saved,
                     std::span<const std::uint64_t> unjoined);

 private:
  struct Record;

  std::uint64_t start_ = 0;
  std::vector<std::pair<std::uint64_t, std::uint64_t>> holders_;  // Whose data, and who held it.
};

}  // namespace ff
