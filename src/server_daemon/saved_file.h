// A server's place in its directory, from its start to its last save.
//
// A folder can be emptied, restored or given to another process while a server runs. So the server
// leaves a note there, and never deletes or replaces data that it has not taken over.
//
// What a server does with the save that it finds at its start:
// - If that is sound, or damaged in one copy of a section, the server loads all of it. The map
//   decides whether the data is current. If so the file is deleted on joining, and otherwise
//   renamed to `server-N.data.unused`, from which lost blocks come back.
// - If that is damaged among the blocks' bytes, or from format 3 on cut short there, the server
//   does the same, and repairs the damaged blocks from their other copies.
// - If that is missing, the server joins empty.
// - If that is without a sound copy of some section, the server uses none of it, renames it to
//   `server-N.data.damaged`, and joins empty.
// - If that gives a read error, is a link to nothing, is not understood, is another server's or is
//   too large, the server refuses to start, and leaves it alone.
//
// `server-N.owner` is `ffno`, a CRC32C of the rest in eight hexadecimal digits, and `[the
// incarnation that last started here, up to 1,000 earlier ones, [cluster, epoch, term] of the map
// in which the last joined, old trailers, the last that joined unless it has written a save, a hash
// of its machine and folder]`. A damaged one counts as missing. One with only the array is read
// too. The fourth member is for saves of format 3 or earlier, which have no trailers of their own.
// A server that finds an owner there that is none of its predecessors, and joined under no earlier
// map, saves to `server-N.data.stray`. A name that is taken gets `-2`, and so on.
#pragma once

#include "server_daemon/saved_data.h"

namespace ff {

class SavedFile {
 public:
  SavedFile(const std::filesystem::path& directory, ServerOptions options);

  static std::filesystem::path path_in(const std::filesystem::path& directory, ServerId id);
  [[nodiscard]] const std::filesystem::path& path() const { return file_; }
  [[nodiscard]] std::filesystem::path sealed_folder() const;

  // As load_server. It comes first.
  std::unique_ptr<Server> load(Network& network);
  // The map names this incarnation, so the file that was loaded can never be resumed from again. It
  // is deleted if the map gave the server its roles, and otherwise set aside. Failures are logged.
  void settle(bool has_resumed);
  // The first map that named it. A disk that is mounted late is its own if it was last used before.
  void note_joining(MapPtr map);
  // For a server that gets no calls. Returns where its data is. Throws as save_server does.
  std::filesystem::path save(const Server& server);

  // Thread-safe, as are the next two. Every file in the folder that holds a finished save of this
  // id.
  [[nodiscard]] std::vector<std::filesystem::path> all_saves() const;
  // Adds the incarnations that an earlier release left only in the note.
  [[nodiscard]] SavedOrigin origin_of(std::istream& save) const;
  // Tells a file from a later one with its name.
  using Stamp = std::array<std::int64_t, 3>;
  static std::optional<Stamp> stamp_of(const std::filesystem::path& file);

 private:
  // For each save, by its incarnation, the later ones that held it and stopped before joining.
  using Unjoined = std::vector<std::pair<std::uint64_t, std::vector<std::uint64_t>>>;
  // DIRECTORY/server-N.owner.
  struct Note {
    std::uint64_t owner = 0;                  // The incarnation that last started here.
    std::vector<std::uint64_t> predecessors;  // The owners before, oldest first.
    MapName joined;                           // Of the last owner that has joined.
    // Only ever taken over from a note of format 3, whose saves don't say this themselves.
    Unjoined of_old_saves;
    std::uint64_t unsaved = 0;  // The last owner that has joined, until its save is written.
    std::uint64_t place = 0;    // The machine and folder where it joined. 0 from earlier releases.

    [[nodiscard]] std::vector<std::uint64_t> crashed() const;  // As in DiskReport.
    void add_to(std::vector<std::uint64_t>& unjoined, std::uint64_t saved) const;
    FF_FIELDS(owner, predecessors, joined, of_old_saves, unsaved, place)
  };
  struct NoteOfFormatThree;

  // Empty if it is missing, damaged or unreadable.
  [[nodiscard]] Note read_note() const;
  void try_to_write(const Note& note) const;
  // As save_server. The note says that there is no save for as long as that is sure.
  void write_save(const Server& server, const std::filesystem::path& file,
                  const std::filesystem::path& sealed_folder) const;
  [[nodiscard]] std::optional<Stamp> stamp() const { return stamp_of(file_); }
  [[nodiscard]] bool is_in_place() const { return own_ && own_ == stamp(); }
  // False if the file may not be written.
  bool append_unjoined(const Server& server);
  [[nodiscard]] bool holds_an_earlier_save() const;
  [[nodiscard]] bool has_lost_its_place() const;

  const ServerOptions options_;
  const std::filesystem::path file_;
  const std::filesystem::path note_file_;
  std::vector<std::uint64_t> predecessors_;
  std::vector<std::uint64_t> named_;  // The unjoined incarnations that the loaded file names.
  MapPtr joined_;
  std::optional<Stamp> own_;  // Of the file that it loaded or wrote.
  bool is_settled_ = false;
};

}  // namespace ff
