// A server's place in its directory, from its start to its last save.
//
// A folder can be emptied, restored or given to another process while a server runs. So the server
// leaves a note there, and never deletes or replaces data that it has not taken over.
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
