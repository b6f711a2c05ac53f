#pragma once

// What analysts have decided about findings. Each finding has its own *case*. Below protocol 7 a
// case belongs to a subject, and it still stands for those of its findings that have none of their
// own.

#include <absl/functional/function_ref.h>

#include <map>

#include "base/shared.h"
#include "findings/book/bound_sites.h"
#include "findings/packed.h"

namespace tidecp::findings {

// An analyst may go from any of these to any other.
enum class Status : uint8_t { kNew, kInvestigating, kConfirmed, kFalse };

std::string_view name_of(Status status);
Status status_named(std::string_view name);  // Throws kInvalid.

struct Note {
  std::string author;
  uint64_t time = 0;  // In epoch seconds.
  std::string text;
};

// One analyst's change. A note with no text adds none.
struct Decision {
  std::optional<Status> status;
  std::optional<std::string> owner;
  Note note;
  BoundSites bound;
};

// The sites of the bound tokens that have written each part of a case. Cases have them from
// protocol 9 on.
struct Authorship {
  SiteNames status;
  SiteNames owner;
  std::map<uint64_t, SiteNames> notes;  // By a note's place.
  bool knows_status = false;            // Otherwise anyone may have set it.

  bool operator==(const Authorship&) const = default;
};

struct Case {
  Status status = Status::kNew;
  std::string owner;  // Empty for nobody.
  std::vector<Note> notes;
  uint64_t changed = 0;  // In epoch seconds.
  Authorship sites;

  // Whether it shows the decision. A note that its author repeats within minutes is a resend.
  bool shows(const Decision& decision) const;
  bool has_part_of(const SiteNames& some) const;
  size_t bytes() const;

  void write(wire::Writer& writer) const;
  static Case read(wire::Reader& reader);
};

// The key of one finding's case is its subject, with its id above the low byte of `port.high`.
inline Subject case_key(Subject subject, uint64_t id) {
  subject.port.high = (id << 8) | (subject.port.high & 0xff);
  return subject;
}
inline Subject case_key(const Packed& finding) { return case_key(finding.subject(), finding.id); }
inline uint64_t id_in(const Subject& key) { return key.port.high >> 8; }
inline Subject subject_of(const Subject& key) { return case_key(key, 0); }

// All cases. Copies are cheap.
class Triage {
 public:
  struct Limits {
    size_t case_bytes = size_t{256} << 10;
    size_t bytes = size_t{64} << 20;
  };

  const Case& of(const Subject& key) const;
  size_t bytes() const { return bytes_; }

  void for_each(absl::FunctionRef<void(const Subject& key, const Case&)> visit) const;

  // The key of the case that has the newest finding of a subject, if any has a case.
  std::optional<Subject> last_key_of(const Subject& subject) const;

  // Returns false, with no effect, if all cases together would take more bytes.
  bool put(const Subject& key, Case next, size_t most_bytes);

  // Returns false, with no effect, if all cases together have no room for it, or if the cases in
  // which its sites have a part would pass their share. It also has no effect if its own case is
  // full.
  bool record(const Subject& key, const Decision& decision, const Limits& limits);

  // Frees an eighth of the room, as far as cases that are not wanted allow, the oldest first.
  // Those in which these sites have a part all go.
  void make_room(absl::FunctionRef<bool(const Subject&)> is_wanted, const Limits& limits,
                 const SiteNames& sites = {});

  void write(wire::Writer& writer) const { writer.put(shards_); }
  static Triage read(wire::Reader& reader);

 private:
  using Shard = std::map<Subject, Shared<Case>>;

  static uint8_t shard_of(const Subject& subject);
  size_t bytes_of(const SiteNames& sites) const;

  // A change copies only one of them.
  std::map<uint8_t, Shared<Shard>> shards_;
  size_t bytes_ = 0;
};

}  // namespace tidecp::findings
