#pragma once

#include "findings/book/book.h"

namespace tidecp::serve {

// An event's finding, as exactly as it is still known. An event keeps a summary, whose sets of
// labels have their gaps filled, and for a while the whole finding. After that, the gaps are
// cleared of the labels that the finding's last revision in this book has never had.
findings::Packed detailed_finding_of(const findings::Event& event, const findings::Events& events,
                                     const findings::Book& book);

}  // namespace tidecp::serve
