// A stopped server's blocks and map, as one file. docs/design/formats.md lays it out.
#pragma once

#include <filesystem>
#include <iosfwd>
#include <memory>

#include "server/server.h"

namespace ff {

inline constexpr std::uint32_t kSavedDataVersion = 4;

// Both streams are at their start, and can seek. A save leaves out the segments that the folder
// has, and those that the server has yet to load.
void write_saved_data(const Server& server, ServerId id, std::ostream& out,
                      const std::filesystem::path& sealed_folder = {});
// `server` is new. Blocks with damaged bytes are restored as such. Throws FF_CORRUPT if it is not
// known which blocks there were, and another status if it may be sound but can't be used: it can't
// be read, is another server's, has a newer format or doesn't fit. Either way the server must be
// discarded.
void read_saved_data(std::istream& in, ServerId id, Server& server);

// For saved data that no server resumes from. Both throw as read_saved_data does.
struct SavedOrigin {
  std::uint64_t incarnation = 0;
  std::vector<std::uint64_t> unjoined;
  MapName map;
  struct Shard {
    Epoch held_at = 0;  // The era that its blocks are from ended after this.
    bool was_full = false;
  };
  std::vector<Shard> shards;
};
SavedOrigin read_origin(std::istream& in, ServerId id);
// Reads the bytes only of the blocks that are wanted. They may fail their checksums. Returns the
// segments that the save has left out.
std::vector<Segment> for_each_saved_block(
    std::istream& in, ServerId id, const std::function<bool(ShardId, BlockKey)>& is_wanted,
    const std::function<void(ShardId, const BlockCopy&)>& visit);

// Replaces the file in one step, and returns once it is on the disk. Throws FF_WRITE_UNKNOWN if the
// new file may be in place, and another status if nothing has changed. `before_naming` is called
// once only that step is left.
void save_server(const Server& server, ServerId id, const std::filesystem::path& file,
                 const std::filesystem::path& sealed_folder = {},
                 const std::function<void()>& before_naming = {});
// For when the file can never be resumed from again. Takes what an unfinished save left too.
void discard_saved_data(const std::filesystem::path& file);
// A server with all of the file's data, or with none if the file is missing or too damaged. Such a
// file is set aside as "damaged". Throws, and changes nothing, on any other
// problem.
std::unique_ptr<Server> load_server(const ServerOptions& options, Network& network,
                                    const std::filesystem::path& file);

// FILE.ENDING, or FILE.ENDING-N if that is taken.
std::filesystem::path free_name(const std::filesystem::path& file, std::string_view ending);
// Gives the file such a name, and returns it.
std::filesystem::path set_aside(const std::filesystem::path& file, std::string_view ending);

}  // namespace ff
