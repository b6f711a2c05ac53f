#pragma once

namespace tidecp::os {

// Gives back the pages of the program and its libraries that can be read again from their files.
// Each returns when it is next used, and many served only the start: symbol tables, relocations,
// and the initializers of libraries that this command never calls.
void release_program_pages();

}  // namespace tidecp::os
