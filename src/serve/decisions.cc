#include "serve/decisions.h"

namespace tidecp::serve {
namespace {

constexpr size_t kMaxOwnerBytes = 256;
constexpr size_t kMaxNoteBytes = 16'384;

}  // namespace

findings::Decision decision_of(const Call& call) {
  const Body& body = call.body();
  findings::Decision decision{.note = {call.caller().name, static_cast<uint64_t>(time(nullptr)),
                                       body.printable("note", kMaxNoteBytes, "\t\r\n")},
                              .bound = {call.caller().sites, true}};
  if (const auto status = body.text("status")) decision.status = findings::status_named(*status);
  if (body.has("owner")) decision.owner = body.printable("owner", kMaxOwnerBytes, "");
  if (!decision.status && !decision.owner && decision.note.text.empty())
    throw Error(Code::kInvalid, "give a JSON body with a status, an owner or a note");
  return decision;
}

// A colleague may have changed the status or the owner since, so it tries the decision again.
void insist_on_room(const findings::Triage& triage, const findings::Subject& subject,
                    const findings::Decision& decision) {
  constexpr findings::Triage::Limits kLimits;
  findings::Triage again = triage;
  again.record(subject, decision, kLimits);
  if (triage.of(subject).shows({.note = decision.note}) && again.of(subject).shows(decision))
    return;
  throw Error(Code::kConflict,
              "nothing was changed: a finding's notes may take {} KiB, and all triage {} MiB, of "
              "which a site may have an eighth",
              kLimits.case_bytes >> 10, kLimits.bytes >> 20);
}

}  // namespace tidecp::serve
