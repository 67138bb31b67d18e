# The clearing loader couldn't resume in a database of the C locale

**Found by** a model tester.

**How it showed.** After its first gateway, every other refused its cursor.

**Cause.** With SQL_ASCII, psycopg returns texts as bytes, and the URL got their `repr`.

**Fix.** The loader asks for UTF-8.

**Cost.** None.

**Test.** `test_it_resumes_in_a_database_of_the_c_locale`.
