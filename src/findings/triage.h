#pragma once

// What analysts have decided about findings. It belongs to a finding's subject, so a scanner or a
// beacon that comes back has it again, under any id.

#include <absl/functional/function_ref.h>

#include <map>

#include "base/shared.h"
#include "findings/finding.h"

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
};

struct Case {
  Status status = Status::kNew;
  std::string owner;  // Empty for nobody.
  std::vector<Note> notes;
  uint64_t changed = 0;  // In epoch seconds.

  // Whether it shows the decision. A note that its author repeats within minutes is a resend.
  bool shows(const Decision& decision) const;
  size_t bytes() const;
};

// All cases. Copies are cheap.
class Triage {
 public:
  struct Limits {
    size_t case_bytes = size_t{256} << 10;
    size_t bytes = size_t{64} << 20;
  };

  const Case& of(const Subject& subject) const;

  // Returns false, with no effect, if all cases together have no room for it. It also has no effect
  // if its own case is full.
  bool record(const Subject& subject, const Decision& decision, const Limits& limits);

  // Frees an eighth of the room, as far as cases that are not wanted allow, the oldest first.
  void make_room(absl::FunctionRef<bool(const Subject&)> is_wanted, const Limits& limits);

  void write(wire::Writer& writer) const { writer.put(shards_); }
  static Triage read(wire::Reader& reader);

 private:
  using Shard = std::map<Subject, Shared<Case>>;

  static uint8_t shard_of(const Subject& subject);

  // A change copies only one of them.
  std::map<uint8_t, Shared<Shard>> shards_;
  size_t bytes_ = 0;
};

}  // namespace tidecp::findings
