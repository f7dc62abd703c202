// A segment as it lies on a disk, and as servers pass it on. See docs/design/formats.md.
#pragma once

#include <optional>

#include "protocol/messages.h"
#include "server/disk/storage.h"

namespace ff {

std::string name_of(std::uint64_t cluster_id, const Segment& segment);
// Empty unless it is such a name, of this cluster.
std::optional<Segment> segment_named(std::uint64_t cluster_id, const std::string& name);

class SegmentFile {
 public:
  // Any bytes will do. Each block has its own checksum, and those that are cut off read as zeros.
  static SegmentFile open(const Segment& segment, std::size_t block_bytes, FileBytes bytes);
  // To be given every block and then finished. Empty if there is no memory for it.
  static std::optional<SegmentFile> begin(const Segment& segment, std::size_t block_bytes,
                                          std::size_t blocks);
  // From copies that all have damaged heads. It has a place for every block that the segment has,
  // and each is sound if one copy has its checksum and one its bytes. Their versions may be damaged
  // too, so all get this one. Empty if no copy shows how many blocks there are.
  static std::optional<SegmentFile> rebuild(std::span<const SegmentFile> copies, Version version);
  void put(std::size_t place, const BlockCopy& block);
  // Puts in a sound copy of that block, if the other file has one.
  bool repair(std::size_t place, const SegmentFile& other);
  void finish();

  [[nodiscard]] const Segment& segment() const { return segment_; }
  [[nodiscard]] const FileBytes& bytes() const { return bytes_; }
  // Whether its head is sound and is this segment's. Otherwise it has no blocks.
  [[nodiscard]] bool has_head() const { return has_head_; }
  [[nodiscard]] std::size_t blocks() const { return blocks_; }
  [[nodiscard]] BlockCopy at(std::size_t place) const;
  [[nodiscard]] bool is_sound(std::size_t place) const;
  // The head, and every block.
  [[nodiscard]] bool is_sound() const;
  // How many a file of that size has.
  static std::size_t blocks_in(std::uint64_t file_bytes, std::size_t block_bytes);

 private:
  SegmentFile(const Segment& segment, std::size_t block_bytes, std::size_t blocks)
      : segment_(segment), block_bytes_(block_bytes), blocks_(blocks) {}

  [[nodiscard]] std::size_t offset_of(std::size_t place) const;
  // What a file with no head is laid out for. Empty unless the rest of it bears that out.
  [[nodiscard]] std::optional<std::size_t> likely_blocks() const;
  // Takes the block from any of the copies, by this copy's entry for it.
  bool take(std::size_t place, const SegmentFile& copy, std::span<const SegmentFile> copies,
            Version version);
  // With the checksum of the entries as they are now.
  [[nodiscard]] std::array<std::uint32_t, 10> head() const;

  Segment segment_;
  std::size_t block_bytes_;
  std::size_t blocks_;
  bool has_head_ = true;
  FileBytes bytes_;
};

}  // namespace ff
